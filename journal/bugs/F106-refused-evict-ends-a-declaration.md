# F106. A refused `evict` ends a declaration
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** Every node refused with 76, and was cold after a reboot.

**Cause.** Any recorded eviction withdrew the earlier rollouts.

**Fix.** Only one that the node has not refused does. One that all refuse is not recorded.

**Test.** `a_node_that_refuses_an_eviction_keeps_its_rollout_and_one_that_all_obey_ends_it`, and `an_eviction_that_every_node_refuses_changes_nothing_for_new_ones`, which replaces a test that expected the bug.

**Cost.** An eviction that the asked node would refuse asks the others twice.
