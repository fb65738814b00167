# P1b. Once its backstop had run out, a load gave up every fetch before it could end
Status: fixed

**How it showed.** Storage answered 503 and the only holder paused for 70 s. The load, whose chunk took 4 s, never ended, though the
holder was back. Before P1's fix it had. In the simulator it did not end even when storage was back too.
**Cause.** The backstop gave up the last fetches whenever storage could be tried, which for failing storage is every second or two.
And a read of over 3 s was given up for a peer that had the chunk, whereupon the backstop began it again.
**Fix.** A fetch is given up for storage only after a wait that doubles with each failure of storage. While the backstop is due, no
read is given up for a peer.
**Test.** `testing/sim/tests/sim/stalls.rs::a_starved_load_does_not_give_up_a_peer_again_and_again_for_storage_that_is_down` and
`a_starved_load_does_not_give_up_storage_again_and_again_for_a_peer`, which fail without the fix. The real load now ends after 74 s.
**Cost.** After an outage of storage, a last fetch that never ends is waited for up to 189 s. One that takes longer than that is
still given up for as long as the outage lasts.

**Review.** Found in the review of P1. A second review only read the fix, and found nothing.
