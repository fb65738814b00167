# C5. A reader succeeded on changed bytes
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** After `cp -p`, `mv` or a write through a mapping, `run` exited with 0.

**Cause.** The last look went only by modification times.

**Fix.** It first sends `look`, and a running agent examines every file. Setting the immutable flag from the first lease was weighed, and not built: it does nothing for an agent without that privilege, and leaves a tier undeletable whenever an agent is killed just after a brief `run`.

**Test.** `crates/cli/tests/cluster/local/last_look.rs::a_change_that_keeps_the_time_fails_the_reader`.

**Cost.** One request at each exit. It waits 2 s for a frozen agent, and for a restarted one until that has hashed the version.
