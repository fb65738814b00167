# L5a. A rollback to an earlier build loses every new pin, without a word
Status: fixed

**How it showed.** After `pin` and a restart on the earlier binary, `ls` showed the version as unpinned.

**Cause.** The fix to [L5](L5-pin-goes-with-its-copy.md) moved pins to where that build does not look.

**Fix.** Each copy of a pinned version has the old file `pinned` as well, also if it is made later.

**Test.** `crates/cli/tests/cluster/local/disks/pins.rs::a_pin_is_also_kept_where_an_earlier_build_looks_for_it`, which fails without the fix.
By hand, the earlier binary kept the pins through a restart and a reboot.

**Cost.** One more sync for each copy at `pin`. The earlier build cannot see a pin that has no copy, and its `unpin` is [L5b](L5b-unpinned-version-is-pinned-again.md).

**Review.** Through two rollbacks and upgrades, with memory emptied and filled again, each build saw the other's pins. Nothing was found.
