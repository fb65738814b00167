# H9c. With no network, a load may not finish when its disk comes back
Status: fixed

**How it showed.** `hanging_disk::with_no_network_a_load_finishes_when_its_disk_comes_back` takes 17 s, but about one run in 14 took a minute or more.

**Cause.** A read of storage keeps its chunk's slot while it hangs, for 12 s and then for 24 s. The disk looks for free slots four times a second,
and the next read sometimes took them first.

**Fix.** A read of storage waits up to 2 s for a chunk that the node's disk holds, unless that disk hangs.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::reads_of_storage_that_keep_failing_do_not_keep_a_chunk_from_a_disk_that_has_come_back`, whose disk
always answers just after a read of storage has begun. Without the head start it failed 3 runs of 3. With it, the first test took 17 s or less in 40 runs of 40.

**Cost.** After a slow disk has hung and come back, each read of storage for a chunk that it holds may begin 2 s later.

**Review.** The race is too narrow for the first test to fail reliably, so the second was written. Both pass on two busy cores. Another person saw the second fail with the head start taken out.
