# F12c. A restore of etcd revives a rollout that had expired, or was cancelled with a slow clock
Status: fixed

**Found by** a separate test of backups and restores, by a model.

**How it showed.** An evicted version was staged again, though every agent had seen its rollout end.

**Cause.** An expiry was not counted as a change, and a change with an earlier date did not count as later.

**Fix.** [The log of starts](../what-etcd-loses.md#a-log-of-starts) needs neither a write nor a date for an end.

**Test.** `a_rollout_that_has_expired_stays_so_after_a_restore`, and the dates in the property test of `wishes/tests.rs`.

**Cost.** None.
