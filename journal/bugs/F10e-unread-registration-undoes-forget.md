# F10e. A restore of etcd undoes `forget`, if etcd then fails again
Status: fixed

**Found by** a separate review of changed checks, by a model. The fix of [F10d](F10d-return-just-before-a-restore.md) brought it, and its case had been dropped from the property test.

**How it showed.** A backup held the registration of a node that was forgotten since. An agent listed it, and lost its connection as it read that node's life. `evict --fleet` then failed for that node for the whole minute that we watched, in 2 runs of 2. With no cut it succeeded.

**Cause.** A registration whose life cannot be read counts as a return.

**Tried.** Remembering the life beside each write of a registration mended it only for an agent that had not restarted.

**Fix.** [There is no `forget` for nodes](../the-fleets-record.md), and no roster. A restored registration lapses with its lease, and an absent node fails nothing. The reproduction no longer applies, as its first step has gone.

**Test.** `commands_name_an_absent_node_which_obeys_once_it_is_back_at_any_address`.
