# F12a. A change that comes before the repair makes etcd's loss of rollouts final
Status: open

**Found by** a review of the fix of F12, by a model.

**How it showed.** etcd is emptied or restored, and a rollout is started or cancelled through a new agent before any that remembers is back. Those then take etcd's list.

**Cause.** The two lists have gone separate ways, so neither is the older.

**Fix.** None. To put the remembered list back would undo the confirmed change. Merging the two needs a lasting record of each cancellation, which was not built.

**Test.** `a_rollout_outlasts_a_start_that_reaches_an_emptied_etcd_before_any_agent_that_knew_it`, expected to fail.

**Cost.** None.
