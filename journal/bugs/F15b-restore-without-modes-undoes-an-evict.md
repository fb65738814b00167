# F15b. A restored disk undoes an `unpin` and an `evict`
Status: open, with no test yet

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** After `rclone copy`, the version was back, and pinned. It came with the fix of F15.

**Cause.** `is_shown` in `pins/import.rs` knows our own marks only by their mode. That fix stays, since the bug before it lost pins.

**Tried.** Nothing yet.

**Test.** None.
