# W5c. With `--compile-cache`, a leased model waits for an agent that went, froze or restarted during the cache's wait
Status: fixed

**How it showed.** The agent was killed or frozen while `run` waited for the cache. The command did not start until an agent answered, or `run` exited with 124. By reading, an agent that has restarted
hashes the version first.

**Found by** a separate review of the clients, on real processes.

**Cause.** W5's last look at the model needs the agent.

**Fix.** If the agent has not answered in a second, `run` hashes the leased files too, against the manifest in their tier, and takes whichever proof comes first.
So hashing costs no time where an agent comes back sooner, and bounds the wait where none does. Files that prove changed still wait for an agent to mend them.

**Earlier.** Tried, as W5b, and undone. With no agent there, `run` started if each file's inode and time of change were as before the wait. A write by root through a mapping in tmpfs changes neither,
so the command got wrong bytes, which is worse than a wait.
Two other ways were weighed, and not built. The immutable flag is not always set, so it cannot stand in for the look. And `run` could hash the model itself,
but for a large one that takes longer than an agent needs to restart.

**Test.** `python/tests/test_run_delays.py::test_a_model_that_is_leased_starts_though_the_agent_fails_while_its_cache_is_awaited`, and `test_so_does_one_that_is_still_arriving_or_only_a_part` beside it.
`python/tests/test_run_delays.py::test_it_waits_for_the_agent_if_a_file_has_been_written_meanwhile` fails with the fix that was undone.

**Review,** by a separate review, of the fix that was undone. Killed the agent during the cache's wait and changed the model in nine ways. `run` waited and got right bytes in eight; after root read and then wrote through a mapping it started on wrong bytes, which the earlier build caught, and which is the stated cost. A run that started with no agent kept its lease under the next one.
**Review,** by a separate review. After the undoing, killed the agent during the cache's wait and changed the model in nine ways, one a write through a mapping. `run` waited and got right bytes each time, as in the earlier build. The expected-fail test flags the undone fix, but took any failing exit for the wait, and no longer checked the output. Both have been mended since.
