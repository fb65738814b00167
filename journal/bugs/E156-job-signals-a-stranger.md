# E156. `run --job` sent SIGTERM to a stranger
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. Two tasks of a job were in containers of their own, and the last ended one of 100 programs beside it.

**Cause.** It signalled the number in the agent's pid file, which was of another namespace.

**Fix.** The agent is told to stop over a socket in its folder. Nothing reads that number.

**Test.** `python/tests/sources/test_own_agents.py`, `test_a_task_in_another_container_stops_the_agent_and_nobody_else`.

**Cost.** None.
