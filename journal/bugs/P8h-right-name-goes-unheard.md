# P8h. Lenders that had stood down over a wrong name did not always hear the right one
Status: fixed

**How it showed.** The test of [P8c](P8c-wrong-name-fails-another-load.md) failed in about half of its runs: the load with the right name exited with 66.
**Found by.** That test, on a busy machine.
**Cause.** There were three, all found by reading. Names were told only to lenders whose turn had been watched, which left out those that stood down while some loader still seemed able to read.
A load that began just before the others were given up was given up with them, before it had told anyone. And a lender's session could hear of the old name's failure after the news of the new one.
**Fix.** The planner remembers everyone whom it has asked to lend, and has four told at a time. A node ignores the order to give up in the first second that it blames its storage, and waits for the next inquiry.
A lender's names and its word to the session change under one lock. The messages are as they were.
**Test.** That of P8c, and `crates/cli/tests/cluster/storage_views.rs::a_load_that_begins_just_before_a_mistyped_one_is_given_up_can_still_borrow`. Each fails in about half of its runs without the fix.
**Cost.** A hopeless load that begins in the last second of an inquiry waits for another: 1.5 s as a rule, and 10 s if some loader cannot reach storage. It makes up to four short calls every half second meanwhile.
By reading, the right name can still go unheard if the fleet's planner changes after the lenders have stood down, or if all who are told it have begun to load the version themselves.
Both stay open under [P8c](P8c-wrong-name-fails-another-load.md).
**Review,** by a separate review. On real processes, a denied node that began 0 to 2 s after a wrongly named load was served in all 26 trials, where the code before these fixes served 2. Staggered hopeless loads all ended within 6 s. For a mistyped digest, storage was asked for the manifest two to three times as often as before these fixes.
