# L5b. A pin comes back if its `unpin` did not reach every tier
Status: partly fixed

**How it showed.** Pin a version, restart with `--disk-size 0`, unpin it, and restart with the disk. It is pinned again, as `ls` shows. So it is after an `unpin`
by an earlier build, and an upgrade. Nothing is lost, and a second `unpin` holds.

**Cause.** A version is pinned if any tier says so, and an agent knows nothing of a tier that its flags leave out.

**Fix.** Undoing an earlier agent's pin leaves an empty file `unpin.DIGEST` in each memory tier. A start that finds no pin newer than it removes them all. In doubt the pin stays.

**Still open.** A reboot before the disk tier is back loses that file, and the agent may write nowhere else that lasts: a disk that is off may be broken, or another's.
An agent with no memory tier has nowhere to leave it. An earlier build's `unpin` leaves no trace that differs from a lost copy, which a pin must outlast (L5).

**Test.** `crates/cache/src/tests/flags.rs::a_version_that_was_unpinned_while_a_tier_was_off_stays_so`, which was expected to fail before the fix.
`a_second_pin_and_unpin_with_the_tier_still_off_bring_no_pin_back` failed too. `an_unpin_with_the_disk_off_outlasts_a_reboot` and `an_unpin_with_no_memory_tier_holds` are expected to fail.

**Cost.** Format: the new file, which stays until a reboot or the next `pin`. Earlier builds ignore it. Files are ordered by the clock, so a pin could be lost if it
is made after that was set back, while the tier that has the file is off.

**Review.** Found two more ways back, by tests of the cache. A later agent's `pin` removed the file, and its `unpin` wrote none: fixed. An `unpin` with both memory tiers off: listed. The check for leaks had come to allow any empty `unpin.*` in any test, and now demands exactly those that are due.
