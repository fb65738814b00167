# S7f. A peer took the agent's thread with requests for a small chunk
Status: fixed

**How it showed.** It sent 4,000 requests for a file of 100 bytes on each of 8,000 connections. The health probe had no answer in 10 s, and a cold load of 8 MB took 32 s.

**Found by.** A separate review of the security table, on real processes.

**Cause.** Streams with no thread of their own were charged to nobody, and each served over a hundred requests in its turn.

**Fix.** Such streams, and lending, are timed (`relay/src/peers/serving.rs`). Once an address has had half of the thread, its connections go on one at a time, as it has rested.
The probe now takes 0.4 s, and the load 0.1 s.

**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::requests_for_a_small_chunk_leave_time_for_other_loads`, which fails without the fix. A flood of errands to a lender has no test.

**Cost.** Two readings of the clock each time such a stream wakes. One address gets half a core of lending and light streams from one agent, which was not timed. Bulk streams are as before.

**Afterwards.** The test failed once on a busy machine. The work was timed by the thread's own clock, so an agent with under half of a core never found that an address had had half.
It now goes by the wall clock, up to 0.1 s a turn. A starved agent may so make an honest peer rest.

**Review,** by a separate review. Six agents in two domains on one machine loaded 4 KiB chunks, and 3,000 small files, with the right bytes and about as fast as the earlier build beside them. The machine was too busy to show a small loss, and the attack was not run again.

**Review,** by a separate review. On real processes, an agent that ran for 10 ms in every 100 lent 20 MB and served 3,000 small files in about 4 s each, as before the fix. The flood itself was not run again.
