# H10. A hung read of a token file freezes the agent
Status: fixed

**How it showed.** While the hub's token or `CHAINLOAD_STORE_TOKEN_FILE` was on a mount that hung, not even a cached version was
served.

**Cause.** Both were read on the agent's thread, for each request.

**Fix.** Both are read under a watchdog, on threads of their own, and a hang counts as an outage of storage. The check at start is
bounded too. A cloud's own token file, such as that of web identity, is still read by `object_store` on the caller's thread.

**Test.** `python/tests/sources/test_hub.py::test_a_token_file_that_hangs_holds_up_no_other_load` and
`python/tests/sources/test_odd_stores.py::test_a_stores_token_file_that_hangs_does_not_stop_the_agent`, which fail without the
fix.

**Cost.** A hop to another thread for each request that needs such a token.
