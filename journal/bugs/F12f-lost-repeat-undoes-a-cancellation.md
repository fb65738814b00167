# F12f. A repeat that etcd had lost undoes a later cancellation
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** An agent that returned after a restore put the rollout back. It came with the fix of F12a.

**Cause.** A cancellation ended only the starts that etcd had.

**Fix.** It also logs its key and its time, which ends any earlier start under that key that is found later.

**Test.** `a_cancellation_ends_a_repeat_that_etcd_had_lost`.

**Cost.** The dates of two agents decide. A lost rollout of that version to other targets goes on.
