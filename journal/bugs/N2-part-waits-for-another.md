# N2. A part waits for another's transfer
Status: fixed

**Found by** separate tests of the agents, of one node and of clients' records, by models.

**How it showed.** 1 MiB took 26 s beside 100 MiB, and 0.3 s alone. Behind a file that answered 503, it never started.
A part that was on disk queued behind another's stalled load into the accelerator, though RAM was empty.

**Cause.** `Session::restock` gave the node the union of its parts. The lowest chunks came first, and came again after each failure.
The cache let only one copy of a version load at a time.

**Fix,** for all that showed.
- Readers go before prefetches, and those who lack least before the rest (`crates/relay/src/session/turns.rs`). Parts within a factor
  of two count as equal, so the ranks of one engine keep the usual order. A part of 2 MB beside one of 60 now takes 2 s, at 2 MB/s.
- Once the node's own storage has failed a chunk for a second, those who lack it stand aside, for 5 to 30 s of the others' progress.
  Beside a file that answers 503, the sound part takes 0.7 s. Beside one that hangs it takes 9 s, since those reads must fail first.
- A reader's part may load into a second copy in memory, if no other copy is fetching any of it.

Rejected by reading: giving the node only one waiter's part at a time, and taking turns whenever nothing lands. Both would change the
fleet's plans in a healthy restart. Backing off by file needs one failure for each file of a place that is down.

**Test.** `python/tests/sources/test_waiters.py`, `a_load_that_succeeds_alone_succeeds_beside_any_other_waiters` and
`a_part_waits_for_a_load_into_another_tier_only_if_that_is_fetching_some_of_it`.

**Cost.** A part whose file has been mended may wait up to a minute for its turn. While one part goes first, its node reads ahead
without limit, as for an early reader, and other nodes' early readers share the front of the planner's queue with it.

**A second cause.** A planner never forgot that a chunk was to go first, so a small part waited for a larger one that had itself been put ahead of a third load.
Each plan now works that set out from the present followers (`Roster::cut`). `test_a_small_part_does_not_wait_for_one_that_went_first_before_it_came` and
`a_chunk_goes_first_only_while_some_follower_says_so` show it. The simulator does not run the relay's rule, so its test of this bug could never pass, and is gone.
By reading, nobody stands aside for a file that fails only lenders. Its relatives are [N2a](N2a-three-hung-parts-stop-a-sound-one.md) and those after it.
