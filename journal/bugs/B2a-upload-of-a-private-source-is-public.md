# B2a. An upload of a private source is open to all
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** Under umask 022, a user with no token read the copy and its pack.

**Cause.** Only packs and differences ask whether a source needs a login.

**Fix.** One rule, in `publish/privacy.rs`, covers every copy. The source is asked for a byte of its largest blob with no login. If it refuses, the copy has mode 600, and a bucket is refused, until `--uploads-guarded` is given. A private local folder went into a bucket with only a warning, and is now refused alike.

**Test.** `python/tests/sources/test_refusals.py::test_an_upload_of_a_private_source_is_private`, and `test_an_upload_is_open_only_if_its_original_is_or_its_folder_is_said_to_be_guarded`.

**Cost.** One more read from the source. Agents of another user, and buckets, need the flag for a gated model.
