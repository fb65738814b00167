# T11. `evict` exits with 0 though the disk keeps the version
Status: fixed

**How it showed.** On a read-only disk, `evict` exited with 0, and the version was back after a restart. So was a pin that was undone while the disk tier was off.

**Found by** the first reviews, of fe1f93d.

**Cause.** `evict` did not look at what became of the removal, and a disk that was off at start was forgotten.

**Fix.** `evict` fails unless the records on disk are durably gone. It and `unpin` go to the disk even if the ledger knows nothing, so a repeat is as truthful as the first try.
All three commands fail while a configured disk is off.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::evict_fails_for_as_long_as_the_disk_keeps_the_version`, which fails without the fix, and
`an_agent_starts_on_a_read_only_disk_and_serves_from_it`. Two tests in `cache/src/tests/disk.rs` expected success on a hanging disk, and now expect the failure.

**Cost.** While the disk hangs, fails or is off, the three commands exit with 1, though they take effect in memory.

**Review.** The first reproduction passes. The two changed tests are stricter: they still see the memory freed, and now the failure too.
