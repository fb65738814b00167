# L5b. A pin comes back if its `unpin` did not reach every tier
Status: open

**How it showed.** Pin a version, restart with `--disk-size 0`, unpin it, and restart with the disk. It is pinned again, as `ls` shows. So it is after an `unpin`
by an earlier build, and an upgrade. Nothing is lost, and a second `unpin` holds.

**Cause.** A version is pinned if any tier says so, and an agent knows nothing of a tier that its flags leave out.

**Fix.** None. A record of the `unpin` could only be kept in the tiers that are on, so a reboot would lose it. Between the two errors, keeping a pin is the safe one.

**Test.** `crates/cache/src/tests/flags.rs::a_version_that_was_unpinned_while_a_tier_was_off_stays_so`, which is expected to fail.

**Cost.** None.
