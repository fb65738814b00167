# E162. Nobody kept a job's agent once the command ran
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. After a kill, `--on-change` never followed again. With `--adapters --release-when-ready` the agent left after 2 s, and each new adapter got 503.

**Cause.** Only the first load restarted an agent, and only leases kept it.

**Fix.** Where the command will ask its agent later, a thread of `run` keeps it, and starts another if it ends.

**Test.** `python/tests/sources/test_own_agents.py`, `test_a_job_follows_its_tag_after_its_agent_was_killed` and `test_a_job_that_follows_a_tag_ends_though_its_agent_was_restarted`.

**Cost.** With `--adapters`, an own agent keeps a released model in memory until it needs the room.
