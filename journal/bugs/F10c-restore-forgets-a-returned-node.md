# F10c. A restore of etcd forgets a node that had returned
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** `evict --fleet` exited with 0 past it. It came with the fix of F10a.

**Cause.** Only the lives of absent peers were read, so the new one was never learnt.

**Fix.** A forgotten peer's life is read within 2 s of its return.

**Test.** `a_forgotten_node_that_has_returned_counts_after_a_restore`.

**Cost.** A return in the last 2 s before the loss was still missed, until [F10d](F10d-return-just-before-a-restore.md) replaced this fix.
