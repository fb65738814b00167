# H10. A hung read of a token file freezes the agent
Status: fixed

**How it showed.** While the hub's token or `CHAINLOAD_STORE_TOKEN_FILE` was on a mount that hung, not even a cached version was
served. The same went for a cloud's workload identity.

**Found by** the first reviews, of fe1f93d.

**Cause.** They were read on the agent's thread.

**Fix.** Ours are read under a watchdog, on threads of their own, and a hang counts as an outage of storage. The check at start is
bounded too. `object_store` reads a workload's token itself, so those logins get a thread of their own.

**Test.** `python/tests/sources/test_hub.py::test_a_token_file_that_hangs_holds_up_no_other_load`,
`python/tests/sources/test_odd_stores.py::test_a_stores_token_file_that_hangs_does_not_stop_the_agent` and
`test_a_workloads_token_file_that_hangs_does_not_stop_the_agent`, which fail without the fix.

**Cost.** A hop to another thread for each request that needs such a token.

**Review.** 31 loads met a token file that hung for 20 s. A cached version was served meanwhile, and the agent stopped at once when told. A load that had met the hang
still waited 10 s after the file was replaced; the next one worked.
