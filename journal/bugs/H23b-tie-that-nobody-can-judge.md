# H23b. A dead reader's tie holds its model
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** `evict` refuses after the reader has ended.

**Cause.** This is the rest of [H23](H23-dead-reader-after-a-move.md): the agent cannot tell that reader from a live one.

**Tried.** Taking such a tie for dead. In the test below, `evict` was then no longer refused while the reader still ran, which breaks promise 3.

**Fix.** No tie can be judged in every case, so there are none: [a lease is held by ancestry or by a descriptor](../leases-by-ancestry.md).
A tie that an earlier agent made counts while that agent's `tie-keeper` locks its file.

**Test.** `a_client_that_asks_for_its_whole_process_is_told_that_only_the_lock_counts`, and `a_tie_of_an_earlier_release_holds_for_as_long_as_its_keeper_locks_it`.

**Cost.** `whole_process` does nothing. A client of the socket must keep its lock.
