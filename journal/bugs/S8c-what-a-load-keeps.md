# S8c. A hostile planner or upstream grew a running load without end
Status: fixed

**How it showed.** Fifty upstreams offered the same chunks again and again, and the agent grew by 6 MB a second. A planner that kept changing ten feeds' lanes added 9 MB a second.
One that named 1,000 new lenders in each plan took the agent from 25 ms to 2.3 s for another small load, in 40 s.
**Cause.** Each offer, and each review of the offers, was kept as a batch until none of its chunks was wanted. And a head kept, and went through, every lender that it had ever been given.
**Fix.** An upstream whose batches pass 256 KiB forgets their order. A head that knows over 1,024 lenders forgets those that are idle and no longer named.
The same attacks now stay at 34, 21 and 26 MB, and that load takes under 70 ms.
**Test.** `crates/chain` `chunks_that_are_offered_or_reviewed_without_end_are_kept_in_few_batches` and `lenders_that_are_named_without_end_are_forgotten`, which fail without the fix.
**Cost.** A node that is over about 100 s behind its upstream fetches that backlog by chunk number, and not in the order of the offers.
**Review.** Both tests fail without the fix. On a real agent, upstreams whose fetches failed got round the bound on batches: [S8e](S8e-failed-fetches-of-a-thousand-upstreams.md). The forgetting of lenders was otherwise only read.
