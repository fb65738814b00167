# A106. A version was evicted under a mapping, or in vain
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** With `--early --release-when-ready` and a bind mount, the lease ended under a mapping, and the version was evicted. Under a memory limit, a load evicted a version that a process with no lease had open, gained nothing, and was refused.

**Cause.** Openers were judged from `/proc`, or only once the victim was gone.

**Fix.** Under a weak lease or a memory limit, the kernel is asked for each victim's other openers before any goes. Their files stay.

**Test.** `test_a_released_version_is_not_evicted_while_a_file_of_it_is_mapped`, and the test of open files in `cluster/local/memory.rs`.

**Cost.** Twelve system calls for each of a victim's files, in those two cases only. A file that the agent is hashing counts as open under a weak lease, so eviction waits for that. At first one that it was sending did too; the kernel is now asked by the senders' own descriptor.
