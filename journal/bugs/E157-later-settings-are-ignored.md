# E157. A later `run`'s settings were ignored
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. After exit 73, a larger `CHAINLOAD_RAM_SIZE` gave 73 again, and each try kept the small agent for five more minutes. A later `--keep-warm` had no effect.

**Cause.** Only the `run` that started the agent gave it settings.

**Fix.** Each `run` tells the agent its time, and compares sizes. It replaces a smaller agent at once, which leases survive, and a different one if nobody uses it.

**Test.** `python/tests/sources/test_own_agents.py`: `test_a_run_gets_the_size_that_it_asks_for_and_harms_no_reader` and `test_a_later_run_says_how_long_the_agent_stays`.

**Cost.** A smaller size empties the tier.
