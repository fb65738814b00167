# H9c. With no network, a load may not finish when its disk comes back
Status: fixed

**How it showed.** `hanging_disk::with_no_network_a_load_finishes_when_its_disk_comes_back` takes 17 s, but about one run in 14 took a minute or more.

**Cause.** A read of storage keeps its chunk's slot while it hangs, for 12 s and then for 24 s. The disk looks for free slots four times a second,
and the next read sometimes took them first.

**Fix.** A read of storage waits up to 2 s for a chunk that the node's disk holds, unless that disk hangs.

**Test.** The same one. The race is too narrow for it to fail reliably without the fix. With it, 40 runs of 40 took 17 s or less.

**Cost.** After a slow disk has hung and come back, each read of storage for a chunk that it holds may begin 2 s later.

**Review.** Only read, and its test passes on two busy cores. No test that fails reliably without the fix was found.
