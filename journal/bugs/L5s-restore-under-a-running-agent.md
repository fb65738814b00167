# L5s. Copies that are restored into the disk tier under a running agent are not counted
Status: fixed

**How it showed.** After `cp -a BACKUP/. DISK/`, `ls` lacked the restored version, and one more prefetch left 6 MB in a tier of 4. A restart takes the copy up.

**Found by.** A separate review of operations, on real processes.

**Cause.** The agent reads the tier's folder again only if the folder itself has been replaced.

**Fix.** None. A trial took up each unknown folder that had a record, every second, and the test below then passed. But the agent cannot tell when a restore has ended:
in a second test of the cache, a folder that had its record and marks, and no data yet, was deleted under the restore. That is worse than not counting it. Waiting until a folder has stopped changing is untried.
By reading, the path for a replaced folder (`recovery/remount.rs`) cannot be borrowed either: it first drops every copy on disk from the ledger, and interrupts their prefetches.

**Test.** `crates/cache/src/tests/remount.rs::a_copy_that_is_restored_into_the_folder_of_a_running_agent_is_counted` is expected to fail.

**Closed** with [pins in one file](../pins-in-one-file.md). `recovery/strays.rs` takes up an unknown copy once it has a record, marks and data, and has not grown for 10 s. Its chunks are read back before they count. The expected failure passes unchanged.
