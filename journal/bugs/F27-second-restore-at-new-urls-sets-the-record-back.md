# F27: a second restore at new URLs sets the record back
Status: fixed

Back up etcd at A. Start one rollout and cancel another. Restore the backup at B and move the agents there: they repair it.
Restore the same backup at C and move them again: the new rollout is gone, and the cancelled one is back. 0.3.0 kept both changes.

`Replica::glimpse` takes a registry for a restored one only if it names the address that the agent last used. The backup names A, and the agent last used B.
[The design](../the-fleets-record.md) accepted this to keep a drill's changes out of the original, but the manual promises more, and the test's last step had been dropped.

**Fix.** An agent remembers the addresses that it has had. It brings its copy to a record that names one of them, unless it is going back to a known address.
Taking any unknown address for a restore failed: a drill's new agent then brought its orders to the original, which it reached by an address of its own.
So an agent that first joined at B still brings nothing to C, and relies on one that was at A.

The test is `agents_bring_what_they_know_to_a_backup_at_another_url_and_not_to_another_fleet`.
