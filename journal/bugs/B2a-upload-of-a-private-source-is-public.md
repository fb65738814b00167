# B2a. An upload of a private source is open to all
Status: open

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** Under umask 022, a user with no token read the copy and its pack.

**Cause.** Only packs and differences ask whether a source needs a login.

**Tried.** Nothing yet. A private copy would stop every agent of another user, so it needs a way to say that the store's readers are meant.

**Test.** `python/tests/sources/test_refusals.py::test_an_upload_of_a_private_source_is_private`.
