# H6. The agent refuses to start on a disk that has turned read-only
Status: fixed

**How it showed.** The running agent carried on. The next one exited at every start, so even what was in memory could not be had.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only ENOSPC, EDQUOT and EIO counted as a bad disk.

**Fix.** For the disk, every error counts but those of a wrong path, wrong permissions or a shortage. A read-only disk is still read. One that cannot be opened is off, and `status` says so.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::an_agent_starts_on_a_read_only_disk_and_serves_from_it`, which fails without the fix.

**Cost.** A `--disk-dir` that was mounted read-only by mistake gives a warning, where it stopped the agent.

**Review.** The first reproduction passes. On a disk remounted read-only, loads worked, and `pin`, `unpin` and `evict` exited with 1. A prefetch that needed a victim removed there waited until its timeout.
