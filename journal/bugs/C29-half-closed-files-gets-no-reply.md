# C29. `files` and `describe` get no reply after the client closes its sending half
Status: fixed

**Found by** a separate test of the clients, by a model.

**How it showed.** There was neither a reply nor an error, unless the node had the manifest already.

**Cause.** `attend` in `socket/session.rs` takes the end of the input for a client that has gone, as is right for `load`.

**Fix.** These two no longer watch the input. A client that has really gone shows at the next report, within a quarter of a second.

**Test.** `test_a_client_that_has_ceased_to_send_is_told_a_versions_files`.

**Cost.** None.
