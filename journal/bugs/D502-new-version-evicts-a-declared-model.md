# D502. A higher declaration displaced a lower one, which never came back though it fitted
Status: fixed

**Found by** a separate test of the operator's tools, by a model, and by an outside checker (promises 207 and 209).

**How it showed.** A pinned model got a new version. On some nodes its load evicted a declared adapter, and left the old version cached. The adapter stayed away.
The checker saw the first model of a file evict the second, and spare the third, which was still loading. The third was then pinned.

**Cause.** Two things. The load began while the old version's pin was still being released. And a displaced declaration came back only into free room, which is right if a reader has displaced it, but not if a rollout has.

**Fix.** Rollouts' loads wait for due releases of pins, for up to 10 s. A declaration that was displaced while a higher rollout was under way is staged again once that has ended, and then evicts by its rank.
That cannot go round in circles, since only a higher one's end brings a lower one back.

The first test still failed in 1 run of 12, and then in 1 of 210. A pin left the list before the cache let its version go, so a release now counts until it has ended. And a plan from before the `apply` could pin again what had just been released. With a pause of 300 ms put into that race, the test failed 12 times of 12 without the fix, and 0 of 24 with it.

**Test.** `a_new_version_evicts_the_old_one_and_no_other_declared_model` and `a_declared_model_that_a_higher_one_displaces_comes_back_at_the_cost_of_others`.

**Cost.** One that a reader displaced in that time also comes back once, and may evict that reader's idle version.
