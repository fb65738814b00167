# P15b. A lender never turned to another place when the newest was down
Status: fixed

**How it showed.** A version's newest place answered 503, and an older one was sound. A node that storage refuses had two idle mates, and its load failed with 65.

**Found by** a tester of the clients, on real processes.

**Cause.** P15a's fix reached only a loader's own reads. Each errand of a lender began again with the first place.

**Fix.** A lender remembers the places whose reads have failed for a second, with no good one between, and passes them over for 30 s. If all have, they take turns.

**Test.** `python/tests/sources/test_places.py::test_a_lender_turns_to_another_place_if_the_newest_is_down`, which fails without the fix.

**Cost.** No request is added. After an outage of a second, a lender may read an older place, a hub too, for the rest of that load. A place that hangs takes longer to count as
down than one that gives errors, so the borrower may give up first; that was not tried.

**Review,** by a tester. A lender now turns from a place that answers 503, but a newest place that hangs still fails the load with 65. Found a regression: after 2 s of 503s a lender turns to an older place that hangs, and the load fails with 65, where the earlier build loaded.
