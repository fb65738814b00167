# B114. A web server's rule for a model does not cover its manifest
Status: open

**Found by** reading, with [B2f](B2f-manifest-escapes-a-buckets-policy.md), whose other half this is.

**How it shows.** A directory's modes let everybody in, and a web server in front of it denies one model's folder. Its manifest is served, with file names, sizes, hashes and safetensors headers.

**Cause.** `publish` is given the directory. Nothing there says that a web server shows it, or by which rules.

**Why it is open.** The only cure is to refuse every plain `publish` in a directory until someone has vouched for `.chainload/`, which would break every first use. Modes that shut the server's user out do carry over to the manifest.

**Test.** `python/tests/sources/test_private_uploads.py::test_a_web_servers_rule_for_the_files_covers_their_manifest` is expected to fail.
