# F12a. A change that comes before the repair makes etcd's loss of rollouts final
Status: fixed

**Found by** a review of the fix of F12, by a model.

**How it showed.** etcd is emptied or restored, and a rollout is started or cancelled through a new agent before any that remembers is back. Those then take etcd's list.

**Cause.** The two lists have gone separate ways, so neither is the older.

**Fix.** The two are now joined, rollout by rollout, by [a log of starts](../what-etcd-loses.md#a-log-of-starts).

**Test.** `a_rollout_outlasts_a_start_that_reaches_an_emptied_etcd_before_any_agent_that_knew_it`, `a_cancellation_outlasts_a_start_that_reaches_a_restored_etcd_first`, and the property test in `wishes/tests.rs`.

**Cost.** Each start sends every agent the log: 29 bytes for each live rollout, and for up to 256 ended ones.
