# B2f. A bucket's policy for a model does not cover its manifest
Status: open

**Found by** a review of the release, by a model, 2 times of 2.

**How it shows.** A bucket's policy keeps a reader out of `private/`. A plain `publish private/m` exits with 0 and no warning.
That reader, who needs `.chainload/` for other models, then reads the manifest: file names, sizes, hashes and safetensors headers, with their metadata. The weights do not show, but a hash confirms a guess at a small file.
By reading, a web server's rule does the same in front of a directory whose modes let everybody in, as it did for packs ([B1a](B1a-pack-behind-a-web-server.md)).

**Cause.** A manifest takes its readers from its files' modes, or from whether a hub asks for a login. Files that already lie in a bucket have neither, and `index` passes them as public.

**Options.** None was built, since it was found within an hour of the release.

| option | why not yet |
| --- | --- |
| Refuse without `--manifests-guarded`, unless the bucket gives the files with no login | The rule for hubs, and the next step. But nearly every real bucket needs a login, so every script that publishes in one would fail until it had the flag, also where one policy covers the whole bucket. It leaves the web server's case open. |
| Refuse in every store, as for packs | It closes both, and breaks every plain `publish`. |
| Read the policy | Each cloud has several kinds, and a publisher is seldom allowed to read them. |
| Leave the headers out | The digest would depend on the store, and names and hashes would still show. |
| Warn | Every publisher in a bucket would be warned, and the manifest would be as open. |

**Test.** `python/tests/sources/test_packs.py::test_a_reader_that_a_buckets_policy_denies_a_file_cannot_read_its_header` is expected to fail. A refusal that names the flag would pass it.
