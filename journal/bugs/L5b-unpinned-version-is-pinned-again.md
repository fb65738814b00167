# L5b. A pin comes back if its `unpin` did not reach every tier
Status: fixed

**How it showed.** Pin a version, restart with `--disk-size 0`, unpin it, and restart with the disk. It is pinned again, as `ls` shows. So it is after an `unpin`
by an earlier build, and an upgrade. Nothing is lost, and a second `unpin` holds.

**Found by.** The review of [L5](L5-pin-goes-with-its-copy.md)'s fix.

**Cause.** A version is pinned if any tier says so, and an agent knows nothing of a tier that its flags leave out.

**Fix.** Undoing an earlier agent's pin leaves an empty file `unpin.DIGEST` in each memory tier. A start that finds no pin newer than it removes them all. In doubt the pin stays.

If the disk tier is off, or both memory tiers are, it also leaves a durable note in `--state-dir`, or by default where a node with no disk tier keeps its state (`tiers/unpins.rs`). `pin` removes that.

An earlier build's `unpin` deletes `pinned` in each copy. An empty `pinned.witness` is made beside that, once it is durable. If some copy has only the witness, none has `pinned`,
and no pin is newer, a start takes that for an `unpin`, and logs it.

**Left open in 0.2.0.** An earlier build's `unpin` with an `evict` after it, or with the loss of every copy that this build had seen. That leaves exactly the files that a lost copy does, which a pin
must outlast (L5), so no later build can tell the two apart. One that did not reach the disk leaves what a half-done `unpin` does. And a node with nowhere that lasts loses the note in a reboot: it has no place left to write.

A separate review also showed the reverse. After an `unpin` with the disk off and a rollback, fe1f93d still sees the pin on disk, and its `pin` only opens that file. With no copy in memory it changes nothing, so no later build can tell that it ran,
and the upgrade finishes the `unpin`. `a_pin_that_an_earlier_build_made_again_outlasts_an_upgrade` is expected to fail.

**Test.** In `crates/cache/src/tests/flags.rs`: `a_version_that_was_unpinned_while_a_tier_was_off_stays_so`, `an_unpin_with_the_disk_off_outlasts_a_reboot` and `an_unpin_with_no_memory_tier_holds`, which were expected
to fail before their fixes. `a_second_pin_and_unpin_with_the_tier_still_off_bring_no_pin_back` failed too. So did `an_unpin_by_an_earlier_build_outlasts_an_upgrade`.
`an_unpin_and_an_eviction_by_an_earlier_build_outlast_an_upgrade` is expected to fail.

**Cost.** Format: the new files, which stay until the next `pin`, or in memory a reboot. Earlier builds ignore them. Files are ordered by the clock, so a pin could be lost if it
is made after that was set back, while the tier that has the note is off, or with another `--state-dir`. A `--state-dir` that hangs delays `pin`, such an `unpin`, and a start with pins by 5 s.
The witness takes one or two more syncs for each pinned copy. Someone who deletes `pinned` from every copy, while no agent runs, has unpinned the version.

**Review.** Found two more ways back, by tests of the cache. A later agent's `pin` removed the file, and its `unpin` wrote none: fixed. An `unpin` with both memory tiers off: listed. The check for leaks had come to allow any empty `unpin.*` in any test, and now demands exactly those that are due. The durable note came later. Reading it showed that a failure to write or remove it failed no command: [L5c](L5c-unpin-confirmed-without-its-note.md). The two unwrapped tests assert what they did.
The witness came later still. Another person ran 20 histories with the real fe1f93d, reboots, pins made again and the disk turned off. The witness dropped no pin that should have stood.
A pin came back after an `evict`, and where that build had its disk off for the `unpin`, as it does under that build alone. The tests fail with the fix undone, and if a copy's `pinned` is ignored.

**Closed** with [pins in one file](../pins-in-one-file.md). No tier holds a pin any more, and rollbacks to builds before 0.2.0 are given up, with their two expected failures. `pin_histories.rs` and the tests in `flags.rs` cover tiers that were off.
