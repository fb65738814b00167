# W13. An early command that changed its user outlived `run`, and could lose its lease
Status: fixed

**How it showed.** After SIGKILL of `run`, a server behind `setpriv` lived on. It had closed its descriptors, and its model was evicted.

**Found by** the first reviews, of fe1f93d.

**Cause.** The kernel forgets the parent-death signal at a change of user, and the lease was tied only to `run`.

**Fix.** An idle `lease-keeper`, in a process group of its own, holds the locks and a pidfd of the command from before its exec. If `run`
dies, it kills the command. It lets go only once that has gone, so a command that it may not kill keeps its model. It needs Linux 5.3 and
`/proc`.

**Test.** `crates/cli/tests/cluster/local/signals.rs::a_command_that_has_changed_its_user_and_its_session_dies_with_run` and
`a_command_that_run_may_not_kill_keeps_its_lease`, which fail without the fix.

**Cost.** One idle process for each supervised command, and a few milliseconds at its start.

**Review.** Killed the keeper, ran without `/proc`, and started and ended 400 early commands at once, which left no process and no lease. `run` needs two more processes under `ulimit -u` than before.
