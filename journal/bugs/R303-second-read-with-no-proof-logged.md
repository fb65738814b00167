# R303. A lent chunk could be read again with no proof in the log
Status: fixed

**Found by** a model, reading the code after [2,000 calm agents](../two-thousand.md) had read 0.14% twice and logged no proof.

**Cause.** A second read within one grant never passes the planner's account, which is what logs proofs. That happens when a borrower takes back a read that is long overdue,
and when a lent read times out or breaks after its lender has made it. Both are failures under promise 5, and neither was logged above the debug level.

**Fix.** Both log their proof. The simulator now demands one for an overdue read too, and no longer counts the wait behind a lender's earlier reads, or a lender that has other borrowers.

**Not shown:** that this was the cause of that run. It was not repeated, and its logs are gone.

**Test.** The simulator's rule "logging proofs". The log of a broken read has no test.
