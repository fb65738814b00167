# L12. `chattr +i` on a sound file failed a load, dropped the pin and blocked the tier
Status: fixed

**How it showed.** The next load failed with "Operation not permitted", and the copy was given up but could not be unlinked.

**Found by** the first reviews, of fe1f93d.

**Cause.** After hashing a file, the agent set its mode and time, and made its folder writable, whether or not they needed it.

**Fix.** A sound file or folder is left alone, and one that has the right mode need not take the time. A file that is both spoilt and
immutable is set aside with its folder and fetched again (W14). Only if that folder is immutable too does the load fail. Pins are now kept
apart from copies.

**Test.** `crates/cli/tests/cluster/local/ownership.rs::a_sound_version_that_is_made_immutable_is_served_and_stays_pinned`,
`crates/cli/tests/cluster/local/ownership.rs::a_file_that_is_spoilt_and_then_made_immutable_is_replaced_under_a_lease`, which fail without
the fix.

**Cost.** None.

**Review.** Made a leased version's file, each of its folders, its marks and its record immutable, and then append-only, with a restart each time. All loads were right, but for an immutable home folder, which can take no lease: those failed until the flag was off. The changed test in `accidents.rs` still has a load fail on what it may not change, and the next succeed; the case
that it had before is now mended, and tested in `ownership.rs`.
A second review made a whole pinned model immutable, which was served before and after a restart. With the whole tier immutable, a load and a start fail, and say why.
