# F24. A busy etcd is taken for a full one
Status: fixed

**Found by** reading, by a model. It was not seen in a run.

**Cause.** "Too many requests" has the gRPC code of "database space exceeded". A full etcd takes nobody's start, so a cancellation goes on without its entry in the log.
A busy one does take others' writes, so a cancellation could succeed unlogged, and be undone.

**Fix.** `is_full` also goes by the message, in all four places that asked. A busy etcd fails the request.

**Test.** `a_busy_etcd_is_not_taken_for_a_full_one`.
