# F12b. A restore of etcd revives a cancelled rollout
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** The evicted version was staged again, in three cases.

**Cause.** The repair of F12 misses a snapshot whose last change came from 55530738, one that is restored at another URL, and a cancellation that a full etcd confirmed.

**Fix.** The count of changes, which 55530738 and a full etcd do not write, gave way to [a log of starts](../what-etcd-loses.md#a-log-of-starts). An end needs no write there.
An agent keeps what it remembers at a new URL if that etcd has its fleet's id, or had it until less than a day ago.

**Test.** `a_cancellation_outlasts_a_backup_that_55530738_wrote`, `a_cancellation_in_a_full_etcd_outlasts_a_restore`, `agents_bring_what_they_know_to_a_backup_at_another_url_...`, and `python/tests/test_backups.py`.

**Cost.** A node that is moved between an etcd and a copy of it brings its rollouts and cancellations along, unless its `registry` file is deleted. A copy looks exactly like a restore.
