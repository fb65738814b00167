# F3c. A former name undoes an `unpin`
Status: open

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** A node with no disk was unpinned under a new name, rebooted under its former one, and had the pin again. It came with the fix of F3.

**Cause.** The new name may be a clone's, so its `unpin` does not reach the old list. That fix stays, since the bug before it lost pins.

**Tried.** Nothing yet.

**Test.** `a_node_with_no_disk_keeps_its_pins_...` in `crates/cli/tests/cluster/local/disks/pin_lists.rs`.
