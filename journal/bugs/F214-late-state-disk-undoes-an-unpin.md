# F214. An `unpin` before a late mount of the state disk is confirmed, and undone
Status: fixed

**Found by** a separate test of the fixes to 0.4.0. It needs a node where no spare lasts, as in a container.

**Cause.** The list that was begun before the mount gives the true one its pins, but no unpins. It cannot tell an operator's from an old fleet `unpin` that the agent replays, and that a later local `pin` had overridden.

**Fix.** The list marks an `unpin` that was given on the node, and the true list is given those too. The mark is a write of its own, which may fail: in the same write it could have made `unpin` fail on a full disk.

That bred a loss, which a separate test found: an `unpin` from an earlier boot lay beneath the mount, and ended a later pin. It must now also have the later date. A pin needs none, so where the two cannot be ordered, keeping wins.

**Test.** `local::disks::state::an_unpin_from_before_a_late_mount_stands`, and `an_unpin_that_has_lain_beneath_the_mount_ends_no_later_pin`.
