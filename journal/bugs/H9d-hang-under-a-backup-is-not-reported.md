# H9d. A disk that hung under a backup was never reported
Status: fixed

**How it showed.** With the disk frozen, a new version never reached it. Ten minutes later `versions_not_on_disk` was 0, and neither the log nor `status` said anything.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Backups and removals have no time limit, and only a queued prefetch probed the disk.

**Fix.** Once any of them has made no headway for 5 s, the disk is probed through the watchdog (`cache/src/disk/review.rs`). So a hang shows after about 25 s.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::a_hang_that_only_a_backup_has_met_is_reported`, which fails without the fix.

**Cost.** A small file every 5 s meanwhile. A disk on which only writes hang is now done without for reads too, as it was once a `pin` had met it.

**Review,** by a separate review. The first script passes. With the disk frozen under a backup and the mending of a pin and a record, the hang was reported after 26 s, loads went on, and `unpin` reported its failure. After the thaw and a power cut, both versions were on disk and the repeated `unpin` held.
