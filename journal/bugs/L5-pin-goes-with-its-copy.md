# L5. A pin vanishes without a word when its copy goes
Status: fixed

**How it showed.** A pinned version came back unpinned after a restart before its first chunk, after root deleted its one file, or after a reboot if the disk had dropped it.

**Found by** the first reviews, of fe1f93d.

**Cause.** A pin lived only in a copy's folder, and in that copy's entry in the ledger.

**Fix.** The ledger has a set of pins, and every tier has an empty file `pin.DIGEST.NAME` for each (`tiers/pins.rs`). A version is pinned if any tier says so.
At start each pin is given to the tiers that lack it, those of earlier builds too, before any folder is removed. One that is deleted from memory is written again.
`ls` shows a pin with no copy as "absent". With no disk tier, `pin` says that a reboot ends it. A pinned version that the disk had dropped is written again (L13).

**Test.** `crates/cli/tests/cluster/local/disks/pins.rs`: `a_pin_outlasts_every_copy_and_a_reboot_and_can_be_undone_without_one`,
`with_no_disk_tier_a_pin_outlasts_its_copy_and_says_that_a_reboot_ends_it` and `the_pins_and_copies_of_an_earlier_build_are_taken_up`. Each fails without the fix.

**Cost.** Format: the new files (see [L5a](L5a-rollback-loses-pins.md)). Protocol: `until_reboot` in `done`, and the outcome `done_until_reboot`.
A tier that its flag had turned off during an `unpin` may bring the pin back ([L5b](L5b-unpinned-version-is-pinned-again.md)).

**Review.** A rollback to the earlier binary lost every pin (L5a), and an `unpin` can be undone (L5b). Pins and unpins racing loads and SIGKILL left no stray pin. The changed test in `leases.rs` and the simulator's pins were read, and are as strict.
