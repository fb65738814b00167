# F12k. A rollout that etcd had lost comes back after `--cancel`
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** After a restore, `--cancel` said that the version had no rollout. Its starter then returned, and the fleet staged it.

**Cause.** F12f's fix logged a cancellation only if it had found a rollout.

**Fix.** It is always logged. The command still exits with 2 if it finds none.

**Test.** `test_a_cancellation_ends_a_rollout_that_etcd_has_lost`.

**Cost.** A mistaken `--cancel` takes one of the log's 256 places.
