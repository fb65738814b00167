# T5a. After etcd was restored from a backup, listings left out those who had joined since
Status: fixed

**How it showed.** With logins on, `ls --fleet` spoke of two nodes of three for 4 s, with no warning.
**Cause.** The backup held the asked agent's lease, so it had no reason to doubt.
**Fix.** An agent notes etcd's revision every 9 s and with each listing, and checks it with each new connection. One that has fallen is a
doubt for 30 s. A backup so fresh that others' writes have made up the difference goes unnoticed, which is T6b.
**Test.** `crates/registry/tests/registry/outages.rs::an_etcd_that_has_gone_back_to_a_backup_is_doubted`, which fails without the fix.
**Cost.** One more empty read for each reconnection and each listing.

**Review.** Read, and ran its test. Probes that overlap cannot raise a false doubt. An agent that restarts along with etcd forgets the revision, which is T6b.
A second review restored a snapshot, and then a copy of the data, each older than a node that was frozen meanwhile. Of some 110 listings each time, none that lacked it exited with 0.
