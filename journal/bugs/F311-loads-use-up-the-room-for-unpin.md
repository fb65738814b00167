# F311. On a full state disk, loads use up the room that was kept for `unpin`
Status: fixed

**Found by** a separate test by a model, at the limits. The fix of the state directory bred it.

**How it showed.** After 40 loads into memory, `unpin` failed, and `evict` exited with 1 though it had removed the copy.

**Cause.** Each load adds to the node's state. A write took the reserve, and the smaller file that it freed could not replace that.

**Fix.** A write that needs more blocks must first find as many again for the next reserve.

**Test.** `loads_do_not_use_up_the_room_that_a_full_disk_keeps_for_unpin`.
