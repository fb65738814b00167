# F119. An evicted rollout stays, as trouble
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After `evict --fleet`, `status` showed it as failed on every node, and `gc` kept the version.

**Cause.** It stayed in the record.

**Fix.** Once every target has obeyed, the asked agent ends the rollouts that the eviction covers.

**Test.** `a_node_that_refuses_an_eviction_keeps_its_rollout_and_one_that_all_obey_ends_it`.

**Cost.** A second write. A rollout that is evicted from only some of its nodes still shows as failed there.
