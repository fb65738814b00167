# B114. A web server's rule for a model does not cover its manifest
Status: open

**Found by** reading, with [B2f](B2f-manifest-escapes-a-buckets-policy.md), whose other half this is.

**How it shows.** A directory's modes let everybody in, and a web server in front of it denies one model's folder. Its manifest is served, with file names, sizes, hashes and safetensors headers.

**Cause.** `publish` is given the directory. Nothing there says that a web server shows it, or by which rules.

**Why `publish` cannot fix it.** Two directories may be alike in every byte and mode, while one's server denies a folder and the other's does not. `publish` does the same in both. In the second it must succeed with no further flag, and agents must get the manifest by a plain `GET` under `.chainload/`, which is the only place that it may write. So the first server shows it too.

A manifest that is encrypted with a key from the model's own bytes would escape this argument. It was not built: 0.4.0's agents could not read it, nor could `gc` once a file has changed, and the few bytes that a key could afford to read are often guessable.
Modes that shut the server's user out do carry over to the manifest.

**Test.** `python/tests/sources/test_private_uploads.py::test_a_web_servers_rule_for_the_files_covers_their_manifest` is expected to fail.
