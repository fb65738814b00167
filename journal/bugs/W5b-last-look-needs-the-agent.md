# W5b. With `--compile-cache`, a leased model did not start if the agent went during the cache's wait
Status: fixed

**How it showed.** `run` warned that it was starting without the cache, and then waited for an agent, or exited with 124.

**Found by** a tester of the clients, on real processes.

**Cause.** W5's last look at the model needed the agent.

**Fix.** `run` notes each file's inode and time of change before the wait. If no agent is there afterwards, and those are the same, it starts with the leases that it has. W5c remains.

**Test.** `python/tests/test_run_delays.py::test_a_model_that_is_leased_starts_though_the_agent_goes_while_its_cache_is_awaited`, which fails without the fix.
`python/tests/test_run_delays.py::test_it_waits_for_the_agent_if_a_file_has_been_written_meanwhile` keeps W5 fixed.

**Cost.** A `stat` for each file, with `--compile-cache`. If the agent has gone, a write by root through a mapping in tmpfs during that wait is not seen, as for a running reader (W16).

**Review,** by a tester. Killed the agent during the cache's wait and changed the model in nine ways. `run` waited and got right bytes in eight; after root read and then wrote through a mapping it started on wrong bytes, which the earlier build caught, and which is the stated cost. A run that started with no agent kept its lease under the next one.
