# A105. `gc` freed the version of a released or suspended server
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** `gc` ran just after the agent's restart, twice and a grace apart, and deleted a running engine's only copy.

**Cause.** After `--release-when-ready`, a server was only a connection, and never a use.

**Fix.** `run` keeps the lease's file, and trades its `flock` for a record lock. (At first it kept both, and an agent of 0.4.0 saw no release.) The agent moves its file to the tier's root, where it outlasts eviction and restarts, and counts it as a use.

**Test.** `test_gc_keeps_the_version_of_an_engine_that_has_released_it`.

**Cost.** Three system calls for each ended lease that is looked at.
