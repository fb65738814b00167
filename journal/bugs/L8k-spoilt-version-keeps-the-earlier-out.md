# L8k. A spoilt replacement left a node without the earlier version, though that rollout went on
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** A spoilt version waited for a server's room. When the server ended, it evicted the earlier version and failed, and the node had neither.
And a node that joined never began the earlier one while storage answered 503 for the spoilt version's files.
**Found by.** A separate review of the fix to [L8j](L8j-earlier-rollout-goes-on-only-for-finders.md), on real processes.
**Cause.** A node staged a rollout only once, whatever had evicted it. And it tried a version that another had found spoilt for as long as storage failed.
**Fix.** In `rollout/fallback.rs`. When a replacement fails, the node forgets that it has staged what that replaces, if the copy went meanwhile, and not by `evict`.
A version that was found spoilt fails once nothing of it has come for 30 s, not counting time in the queue. To stage the earlier one beside it would not do, since it holds the room.
**Test.** In `crates/cli/tests/cluster/registry/fallback.rs`, `a_version_that_a_spoilt_one_evicted_is_staged_again` and `a_spoilt_version_that_storage_withholds_gives_way_to_the_earlier_one`,
which fail without the fix. `but_not_one_that_an_operator_evicted_meanwhile` guards the exception.
**Cost.** The earlier version is missing until it has been loaded again. It also returns, once, if a reader's load evicted it while the replacement was being tried.
A version that was mended, but not started again, fails on a node that gets nothing of it for 30 s; `prefetch` it again.
**Review,** by a separate review. A separate review reran both first cases, and the earlier version also came back on disk, after a stall, and after a restart or a pause of the agent, but not after an `evict`. It does not come back on a node that is still trying the spoilt version when that is cancelled, is started again or expires; `status` then says so.

**After the review.** The node also forgets it when it stops a replacement half-way. `an_evicted_version_is_staged_again_if_the_spoilt_one_is_cancelled_before_it_fails_there` fails without that.
**Review,** by a separate review. On real agents, a second review saw the earlier version come back after a cancel, an expiry, repeats, a third spoilt version and a pause, and stay away when a sound replacement was cancelled or expired. With `--registry-dir` it still stays away if a target looks while a repeat is half recorded (3 of 3 runs with slow syncs); `status` then says so. And after a repeat it comes back although an operator has evicted it meanwhile (5 of 6 runs). Those were fixed as [L8m](L8m-repeat-seen-half-recorded.md) and [L8n](L8n-repeat-forgets-an-evict.md).
