# P12. A fast node went over a minute without a chunk
Status: partly fixed

**How it showed.** The chunk lay with a node of another rack that was 400 times slower, though their own rack had never read it.
**Found by.** The outside check, and the simulator's failing seeds.
**Cause.** A slow loader's chunks were counted on, and a load's first fetch was never moved, for want of a time to compare it
with.
**Fix.** A member that takes seconds over a chunk, on a link under a fourteenth of a waiting loader's, is a suspect, so other
domains may read what it has. A first fetch is compared with a default. Once a failure is known, upstreams that answer and have nothing no longer slow the backstop (`lopsided` 2036175). A holder that is quarantined twice no longer keeps loads from failing whose storage is bad (`wide` 842). While next to nothing comes, one standby is tried at a time.
**Still open.** A minute can pass where several loads share a link that takes over 10 s for a chunk. Four first fetches then fill the minute, before anyone knows the link.
We tried beginning no fetch across an uplink while another had taken 10 s. Of 2,500 `tenth` seeds, 9 went a minute without it and 10 with it, so it was dropped.
A cure needs one queue for a whole domain and all its versions. The backstop of P1 bounds the wait. What the outside check's `calm-uneven` showed was [P12c](P12c-slow-link-begins-again.md).
It can also pass on ordinary links. Another domain's node accepts no calls, while pauses keep changing the route (`lopsided` 8159124). A node that keeps pausing is among others that are mute (`lopsided` 20071187).
A node that is denied storage and cut off takes 62 s to fail (`views` 20004371).
A load that storage refuses has taken 85 s to fail, if two corrupt mates each alone hold some chunks (`views` 1928). They merge and part every 22 s, and each time the count of their quarantines begins again.
That took up to 60 s before the fix of [R13](R13-mate-of-a-corrupt-planner.md). Counting by address mended that seed, but was tried on no other, and is not kept.
A fast node can wait a minute for a chunk that a mate at 25 kB/s has read, if other slow mates or versions share that link. Promise 5 forbids it a read.
No cure was tried for the others. [P12a](P12a-accusers-come-one-by-one.md), [P12b](P12b-pausing-mate-that-accepts-no-calls.md) and [P12d](P12d-grant-lies-unread.md) are relatives.
**Test.** `testing/sim/tests/sim/stalls.rs::a_rack_reads_for_itself_what_lies_with_a_far_slower_node_of_another` and that seed, which fail without the fix.
`testing/sim/tests/sim/seeds.rs::no_seed_goes_a_minute_without_a_chunk` and `takes_over_a_minute_to_fail_beside_two_corrupt_mates` are expected to fail.
**Cost.** Up to one more read of such a chunk in each other domain. After a failure, storage that takes half a minute over a chunk is read by those who wait.

**Review.** The `tenth` family still allows 240 s without a chunk, and every other one 60. The later fixes were only read. In 100,000 fresh `lopsided` seeds, three more loads went a minute without a chunk, on ordinary links:
8124132, 8147286 and 8159124. They do so at bc0019a too, and end after 309, 121 and 92 s. In the last two, a planner keeps pausing for just under a second while another node accepts no calls. No cure was tried.

**Seen again** at da872ac, in 1 of 23 plays of the outside check's `calm-uneven` (seed 689972): a fast node waited 63 s for a chunk that only slow nodes of other racks held, though its own rack had never read it. That was not traced.

**Later.** After 40 s without a chunk, a load [asks its planner](../a-deadline-and-one-way-calls.md) for one that its domain has never read, and a node's pauses count towards its wait for the manifest.
`lopsided` 8159124 and 20071187 failed in 14 of 24 orders each, and now in none of 60. Their tests are strict. What remains is loads that share a link too slow for a chunk a minute, and loads that storage refuses and that are slow to fail.

`uneven` 3303 shows the first of those. Three loads share 6 kB/s, so each fetch takes half a minute, and storage fails half of the reads.
In order 13, one error made a load give back its whole grant, and the next grant took 32 s to cross the queue. A head on a jammed link now keeps its grant through four errors that come at once, and the test of orders 0 to 31 is strict again.
That cures one way to fail, and **the scenario fails as often as before.** In others a load first reads after 50 s, behind the other two's chunks. So any change to the order of messages may fail that test.
With a card for every host, as real agents have ([N408](N408-quick-storage-makes-links-look-fallen.md)), orders 3 and 15 failed in place of 13. That was before this change, and was not played again.

| change | orders of 96 that fail |
| --- | --: |
| None | 7 |
| The grant is kept through prompt errors (this was kept) | 7 |
| It is kept through any error, within 35 s of a good read | 9 |
| Each load has one fetch at a time on a link that is full, and not only on one that is swamped | 10 |
| The second and the fourth | 6 |
| The third and the fourth | 8 |
