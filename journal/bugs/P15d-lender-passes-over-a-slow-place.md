# P15d. A lender passes over an older place that is slow to answer
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** A version's newest place answered 503, and an older one took 3 s for each first byte. A node that storage denies failed with 77 after 13.5 s, twice,
beside an idle mate that could read the older place. That breaks promise 12. With 1 s for a first byte, it loaded. The build before P15b's fix fails too.

**Cause.** `origin/elsewhere.rs` gave another place 2.5 s for one byte, and remembered nothing of a late answer. P15b names this as a cost.

**Fix.** Another place has 10 s. That needed [the canvass](../canvass.md), since the borrower used to give up 5 s after a failure.

**Test.** `python/tests/sources/test_places.py::test_a_lender_turns_to_an_older_place_that_is_slow_to_answer`.
