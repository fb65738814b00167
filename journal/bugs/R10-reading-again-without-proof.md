# R10. Whatever a planner did not know let its domain read a chunk again
Status: fixed

**How it showed.** R2 to R7, and `tenth` 5002059, in which a second read followed no logged decision.
**Cause.** The gate barred a chunk only if it was known to be read and known to be trapped. A roll call also ended without anyone
who kept away for 15 s, and a node went alone after losing one planner, or for silence on one line. None of those is a failure.
**Fix.** `plan/grants/account.rs` counts a granted chunk as read, and bars it unless both planners give a `Proof`. One can be made
only with a witness that the module with the evidence alone can build (`proof.rs`). Writing a follower off, ending a roll call without
one, going alone and reading beside a collapsed mate each take a proof, and log it. A node that is alone passes its proof on. The
sets `relief` and `is_unsure`, and the rule of the lost planner, are gone.
**Not covered.** The backstop (P1a). A read that follows an error of storage or of a lender, whose evidence is that error: a head
tries again by itself, and so does everyone in an inquiry. A read that we gave up ourselves is proven as "no node has a copy".
A proof is only as good as its evidence (R1, R7).
**Test.** `plan/grants/account.rs::a_chunk_is_granted_again_only_with_both_proofs_and_only_once_and_that_is_logged`. In every run
without failures, the simulator now demands a logged proof for each read of a dropped chunk.
**Cost.** Protocol 8 has `Regrant` for `Relieve`, and `Alone`. The mean wait in `lopsided` rose from 3.5 to 3.6 s.

**Review.** Fleets with one cut, or with stale views, showed loads that waited for the backstop: [R10a](R10a-planner-without-a-proof.md). The types keep other modules from making a proof, but not from
asking for one too lightly: a line to a peer that keeps failing counts as "errors", and so does 5 s of silence on a border's line alone. The new rule of the judge only adds to the old ones,
and failures are still taken from the injected faults alone.
