# P21. A load of a bad source hung for as long as other nodes kept retrying it
Status: fixed

The last section has the fix. The rest is from before it.

**How it showed.** With one file changed after publishing, a plain `run` had not ended after 100 s while one other node repeated `run --timeout 1`.
Nodes that arrived a second apart all waited for the last. It now exits with 65 after 3 or 4 s.
**Found by** a separate review of the fleet, on real processes.
**Cause.** Each new load tries its storage afresh. That moment's hope set back the clocks of the fleet planner's inquiry, as did a load that blamed another chunk.
**Fix.** Hope stops those clocks, and no longer sets them back (`plan/grants/inquiry.rs`). Only a chunk that the fleet gains does, a slow read that is under way, or a new lender's turn. An inquiry stays with its chunk until someone holds it.
**Test.** `testing/sim/tests/sim/storage_views.rs::a_load_of_a_bad_source_fails_although_others_keep_retrying_it` and `..._keep_arriving`.
For what the review found, `a_denied_host_waits_for_one_that_reads_steadily_although_one_chunk_keeps_failing`.
**Cost.** None measured. Each try is still waited for, so the more nodes retry, the longer it takes. If their tries leave no gap at all, the load ends by its own clock, after about five minutes.
A refused load still fails if the only other reader gains nothing for long because its reads fail ([P21b](P21b-only-reader-gains-nothing.md)).
**Still open.** Tries that leave no gap hold the load up until its own clock ends it.
`testing/sim/tests/sim/storage_views.rs::a_load_of_a_bad_source_fails_although_the_tries_of_others_leave_no_gap` is expected to fail.
A load whose manifest is missing also hung beside lenders that have no route to storage: [P21a](P21a-mistyped-digest-beside-silent-lenders.md).
**Review,** by a separate review. On three racks of real agents, loads of a bad source beside one or two retrying nodes exited with 65 after 4 to 19 s in 6 of 6 runs (the earlier build hung in 3 of 3), and all 24 runs in which some node could read each file loaded. But as first made, the fix failed a load that storage refused while a neighbour in its rack was reading steadily, with 503s for one file for 22 s: 5 of 5 runs, and none before. By reading, the moments after each 503 add up to the inquiry's ten seconds. A gained chunk now sets them back.
**Review,** by a separate review. A second review reran the refused load beside a reader with 503s, which now loads (4 of 4 runs, and 8 of 8 with random 503s), and 26 loads of a bad source beside retrying nodes exited with 65 after 2 to 28 s. The refused load still fails, as it did before the fix, if the reader has only a failing file left for 16 s, or is very slow and gets 503s for one file (1 of 2 runs; 2 of 2 before).

**Tried.** A node that storage has lately refused counts as failing in its next load too, until it gets the manifest or reads a chunk. Its tries then stop no clock.
In the simulator, tries with no gap held a load for 40 s in 18 of 18 runs before, and in none with that. But such a node set back the quick way to give up, and a load beside tries that do leave gaps passed its 20 s.
Ending the doubt only with the refused chunk did not help, and doubting only for manifests left 12 of the 18. With that clock stopped for such a node, and not set back, all the simulator's tests passed.

**Second fix.** That last attempt, in `member/mod.rs` and `plan/grants/inquiry.rs`. The expected failure passes, and now covers bad and missing chunks too. It was not run on real processes.
A retry whose read has lasted 2 s counts as hope again, since its storage may have been mended and be slow. That has no test.
