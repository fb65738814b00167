# R7c. A slow planner went alone, because a queue had dropped its packets
Status: fixed

**How it showed.** In half of the plays of the outside check's `calm-uneven`, a planner logged that another rack's "gives errors or wrong bytes". Nothing did.
**Cause.** Any call or fetch that timed out counted as an error, and so did 5 s of silence on a border's line alone. On a full link of 25 kB/s, both happen all the time.
**Fix.** Neither counts while that node is still heard, and either our own link is [swamped](P12c-slow-link-begins-again.md) or its answers wait in a queue (`talk/lines/queues.rs`).
If a planner has been silent on all its lines, the proof now says that.
**Test.** `crates/chain/src/transfer/upstream.rs::a_stall_is_no_failure_while_the_peer_is_heard_through_a_queue` and
`plan/topology/border.rs::a_silent_line_accuses_no_planner_that_is_heard_through_a_queue`, which fail without the fix.
**Cost.** A peer that is behind a queue, and really does refuse its chunks, is left to [the backstop](P1a-backstop-reads-again.md). Where no answer comes in time to show the queue, the false proof remains: that is still [R7](R7-silence-by-line.md).

**Review.** The border's part had no test, and now has. Each test fails without its part. The fix made one fleet read chunks twice that had not: [R7d](R7d-own-chunks-fill-the-uplink.md).
With that fixed, no planner logged errors in six plays of `calm-uneven`. Promise 5 held in five, and in the sixth a chunk was read again after storage had been silent.
