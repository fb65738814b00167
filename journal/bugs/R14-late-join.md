# R14. A join that came late on an old line freed a chunk that was being read
Status: fixed

**How it showed.** `tenth` 23002523 read a chunk twice, with no false proof.
**Found by.** A sweep of fresh seeds.
**Cause.** A member joined its planner, left, and joined again on a new line, where it was granted a chunk. The first join had waited 0.7 s in a queue, and came last.
It replaced the member's entry, and the grant that it knew nothing of went back to the pool as if unbegun.
**Fix.** When a join replaces an entry whose line is still open, what it omits of that entry's grant counts as read (`plan/roster/mod.rs`). A census then decides.
**Test.** `testing/sim/tests/sim/seeds.rs::a_join_that_comes_late_on_an_old_line_frees_no_chunk_for_a_second_read`, which fails without the fix.
**Cost.** A grant that was really never begun waits for that census, and is logged as dropped. Of 5,475 seeds, one changed. By reading, a late join can still do harm if the member has already left its newer line.
**Review,** by a separate review. The change was read, and no fault was found in it; a late join was not staged on real processes. With it, 3,583 loads under crashes, pauses, partitions and bad views of storage broke no promise that the checker judges.

**What it left.** No run has shown the second case. It is [a lead](README.md#what-is-left-to-do).
