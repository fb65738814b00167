# R1c. A read that had only just begun counted against a fast node's link
Status: fixed

**How it showed.** In a simulated rack with two nodes at 25 kB/s, the fast one was judged "all but stopped", gave up a read 1 ms after it began, and made it again.
The outside check's `calm-uneven` had shown that verdict in 2 of 32 plays, which were not traced.
**Cause.** [R1a](R1a-slow-peers-look-like-a-fall.md) lets little coming in count against a link while storage is awaited. But the little had come in the second before, from a slow mate.
**Fix.** The source that could give more must have been awaited for all that second (`member/load.rs`).
**Test.** `testing/sim/tests/sim/slow_links.rs::a_read_that_has_only_just_begun_says_nothing_of_a_fast_nodes_link`, which fails without the fix.
**Cost.** None seen.

**Review.** Its test fails without the fix. Of 162 simulated relatives, with other speeds, queues and starts, 3 read a chunk twice after that verdict without the fixes of 2e9cb9e and 53ae392, and now none has it.
With or without them, 3 others do so by the backstop, with nothing failed. Their mates have 25 kB/s and queues of 4 s, which is [R7](R7-silence-by-line.md). Nothing was run on real links.
