# F12g. After a restore, a replaced rollout overwrites the later one of 55530738
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** The fleet went back to the replaced version. It came with the fix of F12a.

**Cause.** A start that was not in the log lost to any that was.

**Fix.** The one that ends later holds, since that build dates nothing else.

**Test.** `an_earlier_builds_start_that_never_met_ours_holds_if_it_ends_later`.

**Cost.** That is wrong if the later one has a much shorter lifetime, so [F12i](F12i-briefer-rollout-of-an-earlier-build.md) replaced this fix and its test.
