# F214. An `unpin` before a late mount of the state disk is confirmed, and undone
Status: open

**Found by** a separate test of the fixes to 0.4.0. It needs a node where no spare lasts, as in a container.

**Cause.** The list that was begun before the mount gives the true one its pins, but no unpins. It cannot tell an operator's from an old fleet `unpin` that the agent replays, and that a later local `pin` had overridden.

**A fix** must tell those apart, or refuse the command until the state is there.

**Test.** `local::disks::state::an_unpin_from_before_a_late_mount_stands`.
