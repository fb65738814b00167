# R7. Silence was counted on one line, and not from a node
Status: partly fixed

**How it showed.** `uneven` 1059004 gave up on a node that it had just heard on another line.
**Found by.** The first reproductions, in the simulator.
**Cause.** Only lines for planning counted, and a new call got 5 s whatever else was heard.
**Fix.** A word on any line ends a silence, about any version, and so does a chunk. A node that is still heard gets twice as long to answer a call.
Silence on one line accuses nobody. Where our own chunks could explain it, silence counts only after up to 30 s: on a slow link that already had a queue,
and while they come slowly to us and no peer is prompt (`talk/lines/mod.rs`).
**Still open.** In `uneven` 1050739 a planner's link drops to 12.5 kB/s, and one chunk keeps it deaf for 11 s. That patience moved its first write-off
from 6.9 to 14.6 s, and the second read from 9.4 to 28.8 s. But its followers stay unheard once the chunk is through, probably behind their own messages.
`uneven` 23000584 is the same, with eleven followers on such a link: its planner writes one off, and another goes alone.
Behind an uplink's queue of 8 s, a domain is still written off, or goes alone if the chunks in that queue are another version's: the fleet of `tenth` 20000745 reads a chunk twice in 1 of 100 orders of messages.
In `uneven` 22001295, with chunks of 4 KiB, a planner's own `Hurry` messages fill its link of 125 kB/s. Its followers hear it late, leave and rejoin every 2 s, and get nothing until a backstop reads.
The seed passes if none is sent, but waiting two round trips between them, once those are long ([patch](../small-rules.patch), `r7`), is no cure: 5 of 12 orders failed, against 19 of 24.
An exit can change faster than a call gets through, so that an importer gets nothing and its backstop reads. [R7b](R7b-hope-lost-behind-a-queue.md), [R7d](R7d-own-chunks-fill-the-uplink.md) and [R7e](R7e-exits-change-faster-than-calls.md) are relatives.
On real links of 25 kB/s, lost packets can silence a node, or a read of storage, for over 5 s. A handshake that they hold up can also be taken for a pause.
After [R7c](R7c-lost-packets-taken-for-errors.md), a slow planner still went alone for "errors" in 1 of 20 plays of `calm-uneven`, and read nothing twice. That was not traced.
**Test.** `talk/lines/mod.rs::a_peer_that_is_heard_about_another_version_is_not_silent`, and `testing/sim/tests/sim/seeds.rs::seeds_that_once_read_a_chunk_twice_pass`,
whose seeds fail without the fix. `no_seed_reads_a_chunk_twice` and `reads_a_chunk_twice_because_messages_fill_its_planners_link` are expected to fail.
**Cost.** Going alone because of a node that is still heard takes 12 s instead of 6. On links under 2 MB/s, a node that vanishes may be waited for 30 s.

**Review.** That seed came to pass by chance, after the fix of [P6a](P6a-cut-taken-for-a-jam.md). Over 40 orders of messages its fleet failed 33 times before that fix and 34 after, so its test now plays eight.
Its reason is now any false proof of silence, and not only a write-off. The later fixes were only read.

**Seen again** in `aged` 19, in 3 of 24 orders, and in 1 of 24 at 399499e5. The coordinator's uplink drops to a tenth, another rack is cast out for errors, and a chunk is read twice.
That is fixed. The other rack's planner was heard every second, but a call to it and a ping both waited 8 s in a queue that had only just formed. Only a finished round trip counted as a queue ([R7c](R7c-lost-packets-taken-for-errors.md)), so the call counted as an error.
A ping that is still held up now counts too, and 0 of those 24 orders fail. The seed is strict again.
