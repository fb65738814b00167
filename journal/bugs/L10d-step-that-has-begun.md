# L10d. A step of a command that has begun is not called back, and can undo a later command
Status: open

**How it showed.** An `unpin` for another node was held up on its way there, and its client went. A `pin` on that node was confirmed. The `unpin` then arrived, and undid it.
A node that pauses just after picking up, or a call to a disk that hangs, leaves the same gap; those were only read in the code.
**Found by.** The fixer of [L10c](L10c-abandoned-command-acts-later.md), by reading.
**Cause.** A node obeys commands in the order in which they reach it, and they do not say when they were given. It waits 3 s for one after picking up, but a pause of its own can stretch that.
**Fix.** None yet. To ask the kernel whether the caller has hung up, as L10c does, cannot close the gap: that news travels behind the command.
A node would have to hand out a number on picking up, and refuse a command whose number is older than the last that it obeyed for the version. That changes the protocol between agents, and has not been tried.
**Test.** `a_command_that_is_on_its_way_to_a_peer_does_not_undo_a_later_one`, in `crates/cli/tests/cluster/registry/abandoned.rs`, which is expected to fail.
