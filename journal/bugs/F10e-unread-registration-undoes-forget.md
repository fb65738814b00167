# F10e. A restore of etcd undoes `forget`, if etcd then fails again
Status: open

**Found by** a separate review of changed checks, by a model. The fix of [F10d](F10d-return-just-before-a-restore.md) brought it, and its case had been dropped from the property test.

**How it showed.** A backup held the registration of a node that was forgotten since. An agent listed it, and lost its connection as it read that node's life. `evict --fleet` then failed for that node for the whole minute that we watched, in 2 runs of 2. With no cut it succeeded.

**Cause.** A registration whose life cannot be read counts as a return.

**Tried, and kept.** An agent remembers the life that it has read beside each write of a registration, by its key, lease and revision (`Dated` in `etcd/arrivals.rs`). A backup brings back that very write, so it needs no second read.
That mends the case of an agent that has run since it read the life. It does not mend that of one which has restarted, or never read it, and one such agent makes the node count for all.

**Why not more.** To keep that memory in the state folder would cover restarts. We did not build it, since it cannot end the bug. An agent that joined after the node had gone knows only the forgotten life. It sees a registration that is new to it, and cannot read its life.
That is either a backup's, which must not count, or a true return that etcd is about to lose, which must (F10d). The entry cannot say which, since 55530738 parses it strictly, and revisions start afresh when etcd is emptied. We count it: `evict` then fails aloud, where F10d had it exit with 0 past a holder.

**Test.** `test_a_forget_outlasts_a_restored_registration_whose_life_cannot_be_read`, and `test_so_it_does_if_its_witness_has_restarted`, which is expected to fail.

**Cost.** One life in memory for each registration that an agent has read.
