# D21b. A brief read of a part evicts another version's only copy
Status: fixed

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A version of 30 MiB was whole in memory, and another of 20 only on a disk of 25 MB. `run --only f0 -- true` evicted that one in 5 trials of 5. In three, nothing was written in its place. D21's fix bred this.

**Cause.** `want_less_on_disk` lets the backup evict for the part in use. Its lease ends meanwhile, so the backup wants everything again, and has no room.

**Fix.** The part that a backup has chosen stays wanted until that backup ends, so it is written in the room that it has made.

**Not changed.** A brief reader's part still displaces an idle version, as every load does and as the manual says. When the backup must choose, a reader that is about to end looks just like a server
whose node is about to lose power. Any delay that spares the idle version for the first brings D21 back for the second.

**Test.** `a_part_that_has_evicted_reaches_the_disk_though_its_lease_has_ended`, which holds up the victim's removal until the lease has ended. It fails without the fix.
It replaces the expected failure, which also forbade an eviction that was not in vain.
`test_a_brief_read_of_a_part_evicts_nothing_in_vain` does the same on real processes, where it met the race in 1 run of 10 without the fix.
