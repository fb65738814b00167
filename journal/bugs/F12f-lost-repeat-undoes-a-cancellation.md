# F12f. A repeat that etcd had lost undoes a later cancellation
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** An agent that returned after a restore put the rollout back. It came with the fix of F12a.

**Cause.** A cancellation ended only the starts that etcd had.

**Fix.** It also logs its version and its time, which ends any earlier start of that version that is found later.
The first fix logged the key. A separate test showed that this ended another version's lost rollout, and missed one to other targets.

**Test.** `a_cancellation_ends_a_repeat_that_etcd_had_lost` and `a_cancellation_ends_the_lost_rollouts_of_its_version_and_of_no_other`.

**Cost.** The dates of two agents decide.
