# P15b. A lender never turns to another place when the newest is down
Status: fixed

**How it showed.** A version's newest place answered 503, or hung, and an older one was sound. A node that storage refuses had idle mates, and its load failed with 65.

**Found by** a separate review of the clients, on real processes.

**Cause.** P15a's fix reaches only a loader's own reads. Each errand of a lender begins again with the first place.

**Fix.** For a borrower whose own storage fails, a lender looks at the record's other places within the same errand
(`crates/relay/src/origin/elsewhere.rs`). It does so when its read fails, or when that has taken a second and one more byte from the
same place takes another. The others are asked for one byte, for at most 2.5 s, and only those that answer are read. No place is ever passed over.

**Cost.** With several places, such an errand makes one more request if its read takes over a second, and fails up to 2.5 s later.
An older place that needs over 2.5 s for a byte is not used.

**The first attempt** was undone. A lender passed over a place for 30 s once its reads had failed for a second. That cured the 503s, but not the hang, and it turned a short outage
into a failed load if the older place hung: a hung read fails only after the borrower has given up.

**Test.** `python/tests/sources/test_places.py::test_a_lender_turns_to_another_place_if_the_newest_is_down`, which fails without the fix.
`python/tests/sources/test_places.py::test_a_lender_rides_out_a_short_outage_though_an_older_place_hangs` fails with the fix that was undone.

**Review,** by a separate review, of the fix that was undone. A lender now turns from a place that answers 503, but a newest place that hangs still fails the load with 65. Found a regression: after 2 s of 503s a lender turns to an older place that hangs, and the load fails with 65, where the earlier build loaded.
**Review,** by a separate review. After the undoing, a lender behaves as in the earlier build: it rides out a short outage beside an older place that hangs, and the load exits with 65 if the newest keeps failing or hangs. The expected-fail test flags the undone fix, but accepted any exit code as the known failure. It now demands 65.
