# F10a. A restore of etcd undoes `forget`
Status: fixed

**Found by** a separate test of backups and restores, by a model.

**How it showed.** A node that ran at the snapshot, and was forgotten since, failed every `evict --fleet` again.

**Cause.** The snapshot has the node's registration, whose lease etcd starts afresh. Agents took that for its return.

**Fix.** Such a return counts only until the node's life has been read from etcd, which then decides. [F10d](F10d-return-just-before-a-restore.md) has the present rule.

**Test.** `Ghost` in the property test of `witness.rs`.

**Cost.** None.
