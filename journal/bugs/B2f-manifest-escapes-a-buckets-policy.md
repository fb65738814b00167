# B2f. A bucket's policy for a model does not cover its manifest
Status: fixed

**Found by** a review of the release, by a model, 2 times of 2.

**How it shows.** A bucket's policy keeps a reader out of `private/`. A plain `publish private/m` exits with 0 and no warning.
That reader, who needs `.chainload/` for other models, then reads the manifest: file names, sizes, hashes and safetensors headers, with their metadata. The weights do not show, but a hash confirms a guess at a small file.
By reading, a web server's rule does the same in front of a directory whose modes let everybody in, as it did for packs ([B1a](B1a-pack-behind-a-web-server.md)).

**Cause.** A manifest takes its readers from its files' modes, or from whether a hub asks for a login. Files that already lie in a bucket have neither, and `index` passes them as public.

**Options.**

| option | why |
| --- | --- |
| **Refuse without `--manifests-guarded`, unless the bucket gives every file with no login** | Chosen. Nearly every real bucket needs a login, so the operator's word is kept in `.chainload/guarded`, and once is enough. It holds the store's name, since a copy of the store has another policy. |
| Refuse in every store, as for packs | It closes both, and breaks every plain `publish`. |
| Read the policy | Each cloud has several kinds, and a publisher is seldom allowed to read them. |
| Leave the headers out | The digest would depend on the store, and names and hashes would still show. |
| Warn | Every publisher in a bucket would be warned, and the manifest would be as open. |

A private model's upload needs the same word, if the publisher logs in. The upload of files that anyone on the publisher's machine can read does not.
The web server's case stays open, as [B114](B114-manifest-escapes-a-web-servers-rule.md).

**Tests.** `test_packs.py::test_a_reader_that_a_buckets_policy_denies_a_file_cannot_read_its_header` and `test_private_uploads.py::test_a_bucket_needs_the_operators_word_once_for_files_that_need_a_login`, in `python/tests/sources`.
Three outside scripts publish in a bucket that needs a login, and [now give the flag](B2f-manifest-escapes-a-buckets-policy.patch).

**Cost.** The first `publish` in such a bucket fails until it has the flag. Each makes one more read, and in a public bucket one of a byte for each file.
