# R1a. Beside links that were always slow, a sound one was taken to have fallen
Status: fixed

**How it showed.** In the outside check's `calm-uneven`, a fast node was judged "all but stopped", and its rack read chunks again: in 4 of 16 plays.
**Cause.** There were three. A fast node fetched from a slow one, found all its peers late, and took their queues for its own. A slow node's own queue drained for a moment, so that one peer
was prompt while its source still looked late. And a planner that held the version took its slow followers' little for the most that it could send.
**Fix.** Little coming in counts against our link only if we wait for storage, a lender, or a peer that has carried more. It counts against a source only if our own link is not [swamped](P12c-slow-link-begins-again.md).
**Test.** `testing/sim/tests/sim/slow_links.rs::a_fast_node_whose_peers_are_all_slow_does_not_take_their_queues_for_its_own` and the test before it, which fail without the fix.
**Cost.** A node that collapses while it fetches only from peers with no peak rate yet does not find that out for itself.

**Review.** Its tests fail without the rule on swamped links, but none did without the one on able sources, and `uneven` 20007480 passes without either. In 576 simulated runs with slow nodes, promise 5 broke in 1,
against 24 with these fixes off. That one is [R1c](R1c-fresh-read-counts-against-the-link.md). With it fixed, nobody was judged "all but stopped" in six plays of `calm-uneven`.
