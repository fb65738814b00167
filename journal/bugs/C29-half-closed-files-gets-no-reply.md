# C29. `files` and `describe` get no reply after the client closes its sending half
Status: open

**Found by** a separate test of the clients, by a model.

**How it showed.** There was neither a reply nor an error, unless the node had the manifest already.

**Cause.** `attend` in `socket/session.rs` takes the end of the input for a client that has gone, as is right for `load`.

**Fix.** None. These two should wait as commands do.

**Test.** `test_a_client_that_has_ceased_to_send_is_told_a_versions_files` in `python/tests/test_raw_requests.py`, which is expected to fail.

**Cost.** None.
