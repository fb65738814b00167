# F12b. A restore of etcd revives a cancelled rollout
Status: open, with no test yet

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** The evicted version was staged again, in three cases.

**Cause.** The repair of F12 misses a snapshot whose last change came from 55530738, one that is restored at another URL, and a cancellation that a full etcd confirmed.

**Tried.** Nothing yet.

**Test.** None.
