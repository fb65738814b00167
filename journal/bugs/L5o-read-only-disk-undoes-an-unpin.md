# L5o. A disk that was mounted late and read-only undid an `unpin`
Status: fixed

**How it showed.** A version was unpinned while the disk was away. The disk was mounted read-only, and `ls` said "pinned".

**Found by.** A separate review of the cache, by reading. Its fixer showed it on real processes.

**Cause.** The pin in the disk's root was overruled, but the one in the copy's folder, which is kept for earlier builds, was believed if it could not be removed.

**Fix.** Both kinds are compared with the `unpin`, and count for nothing if it is later.

**Test.** `crates/cache/src/tests/remount.rs::an_unpin_holds_though_the_disk_that_is_mounted_later_will_not_give_up_its_pin`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. An `unpin` held when the disk was mounted late and read-only, and after a reboot, where the earlier build said "pinned" at the mount. A pin made once that disk was writable held through a reboot.
