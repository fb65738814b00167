# P12c. A node on a slow link kept beginning its chunks again, and its fast mates waited with it
Status: fixed

**How it showed.** In the outside check's `calm-uneven`, a node at 25 kB/s got no chunk for 92 s, though one takes 11. Its two fast mates went 107 s without, since those chunks were its lane.
Promise 4 broke in 4 of 24 plays. A slow node that was "fetching" for 143 s, and fast ones that waited 63 and 71 s, had shown the same, but their logs are gone.
**Cause.** It fetched from four sources at once. They overflowed its queue, so TCP backed off for over 3 s, which ended the fetch and lost what had come.
Each also looked late, and was moved to another source, from its first byte.
**Fix.** A link is *swamped* while even its best rate needs 3 s for what is coming, and no peer answers promptly (`talk/lines/queues.rs`). A load then has one chunk on its way at a time, moves none,
and tells its planner that its own link is the limit. A stall of a peer or a lender is waited out for as long as the chunk had been coming, up to 15 s (`relay/src/peers/protocol.rs`).
**Test.** `testing/sim/tests/sim/slow_links.rs::slow_nodes_go_no_minute_without_a_chunk_and_nor_do_their_fast_mates` and
`crates/relay/src/tests/stalls.rs::a_chunk_that_has_long_been_coming_is_not_begun_again_for_a_shorter_stall`, which fail without the fix.
Since the review, `slow_links.rs::fast_nodes_do_not_wait_for_the_lanes_of_swamped_mates` holds the word to the planner, and `transfer/downloader.rs::a_swamped_link_takes_one_chunk_at_a_time` the other rule.
That one gains nothing in the simulator, and is kept for links that lose packets.
**Cost.** A source that vanishes in the middle of a slow chunk is given up after up to 18 s instead of 3, unless another has the chunk. The simulator loses no packets, and still gives up after 3 s.

**Review.** The simulator's test fails if late fetches are moved again. It passes without the rule of one chunk at a time, and without the word to the planner: no test held those. The relay's part was only read.
In 576 simulated runs with slow nodes, 8 went a minute without a chunk, against 21 with these fixes off: see [P12](P12-a-minute-without-a-chunk.md). Promise 4 held in six plays of `calm-uneven`.
