# L14a. A version's only copy was evicted to make room for itself
Status: fixed

**How it showed.** A version lay whole over both memory tiers. `run --tier accel` evicted it and fetched it again. With storage down it then waited, and so did a plain `run`.

**Found by.** A separate review of the cache, on real processes.

**Cause.** The spread copy did not satisfy the request, so it was a victim like any other. Only a whole second copy in RAM could save it.

**Fix.** The files that are in the accelerator already are renamed into the new copy, with their charge, and hashed before a reader gets them. The rest is copied from RAM.
That goes on if the load is cancelled.

**Test.** `crates/cache/src/tests/rising.rs`, whose tests fail without the fix.

**Cost.** Readers of that version wait for the move. The old copy is still evicted if the move fails (until [L14f](L14f-failed-rise-loses-the-version.md)), or if the accelerator cannot spare the page or so that it keeps there meanwhile.

**Review,** by a separate review. A separate review ran 60 moves beside plain and early readers, a peer and the scrub, with storage down, and all got the right bytes; a lease or an open file on the old copy was safe too. Killing the agent at each rename and each write of a mark showed two gaps: after a kill between two files the next load evicts the old copy, and a version that is pinned after a kill during the copying waits for itself. Also, a pinned version never moves this way, and one of 500 files needs about half a megabyte to spare, or is evicted as before.

**After the review.** An agent moves the remaining files at start (since L14f, it moves them back if it can), and of two unfinished copies of a pinned version the later is finished.
`a_restart_at_any_point_of_a_rise_loses_nothing_even_if_it_is_then_pinned` fails without that. The half megabyte was W3c's charge, which is gone. The rest is [L14c](L14c-rise-is-not-planned.md).

**Review,** by a separate review. A second review killed the agent at each rename and each write of a mark, in a move and again in the start that finishes it, and with storage down every version was served whole, also when pinned; rot, a deleted file, a tier that was off and the earlier build in between did no harm. The new test fails with either half of the fix taken out. Two unfinished copies that no move had made could not be brought about.
