# W5c. With `--compile-cache`, a leased model waits for an agent that froze or restarted during the cache's wait
Status: open

**How it showed.** The agent was frozen while `run` waited for the cache. The command did not start. By reading, an agent that has restarted hashes the version first.

**Found by** the fixer of W5b, on real processes.

**Cause.** W5's last look waits for any agent that is there.

**Fix.** None tried. A slow agent may be mending a write that left no trace in the file's times, so giving up on it would trade a delay for wrong bytes.

**Test.** `python/tests/test_run_delays.py::test_it_starts_though_the_agent_freezes_meanwhile`, which is expected to fail.
