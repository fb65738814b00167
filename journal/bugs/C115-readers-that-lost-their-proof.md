# C115. Two kinds of reader lost their proof at the gate's entrance
Status: fixed

**Found by** a separate test of [the gate's entrance](../who-may-enter-a-gate.md), before any release had it.

**How it showed.** A worker that `subprocess` had started outlived a dead gate, once `run` and its keeper had been killed. And a Python daemon that had closed its descriptors waited for the whole version.

**Cause.** The only proof was a descriptor, of the process or of a living ancestor.

**Fix.** The gate notes each process that enters, by its number and start time. A lease that is mapped lets a process in too.

**Left.** Such an orphan holds no device, so its calls fail until the agent has killed it, as in 0.4.0. One that has only inherited its working folder never passed the entrance, and is not killed.

**Test.** `the_agent_ends_a_worker_that_has_lost_its_ancestors_and_has_no_descriptor` and `test_a_fork_that_has_closed_its_descriptors_still_enters_early`.

**Cost.** An empty file for each such process, up to 4,096, until the gate ends.
