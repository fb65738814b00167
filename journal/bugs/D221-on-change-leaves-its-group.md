# D221. The command of `--on-change` outlived its engine by leaving its process group
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Under `timeout 600`, the command went on with no lease, and could have reloaded the next engine.

**Cause.** The shell script of [H48](H48-on-change-outlives-its-engine.md) killed one process group.

**Fix.** A helper process replaces that script. It is the command's parent, adopts its orphans, and kills all its descendants when its socket to `run` closes.

**Test.** `test_a_change_that_is_under_way_ends_with_the_engine`, whose eight cases with `timeout` and `setsid` fail without the fix.

At first the helper reaped no orphan, so a command that waited for its own daemon hung (`test_a_change_may_wait_for_its_own_orphan`).

**Cost.** One more start of our program for each change. Without `/proc`, only the group is killed. What a command leaves running once it has ended is left alone, as before.
