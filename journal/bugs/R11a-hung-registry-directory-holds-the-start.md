# R11a. An agent did not start while its registry directory hung
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. The review of [R11](R11-answers-before-it-is-listed.md) had seen it by reading.

**How it showed.** `--registry-dir` was on a mount that never answered. The restarted agent opened no socket, so a cached version was not served, against promise 9.

**Cause.** The folder was made, and checked for other writers, on the agent's own thread.

**Fix.** The directory's reader does both, before any other job. The start waits 5 s for that, and an error in that time still stops the agent.
After it, the agent runs as with any hung registry. If the folder then proves unsafe, the agent warns and does not use it until it is mended.
To start with no registry was rejected: fleet commands would then succeed for a fleet of one.

**Test.** `test_an_agent_starts_and_serves_its_cache_though_its_registry_directory_hangs`, which fails without the fix.

**Cost.** Such a start takes about 7 s.
