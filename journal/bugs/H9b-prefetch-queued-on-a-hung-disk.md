# H9b. A prefetch that is queued on a hanging disk waits until its rollout expires
Status: fixed

**How it showed.** The room that it needed was held by a backup or a removal that hung.

**Cause.** Those have no time limit, so nobody found out that the disk hung.

**Fix.** A load that is queued for the disk writes a probe there every 5 s, and fails with "the disk hangs" if that takes 20 s.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::a_prefetch_that_is_queued_behind_a_backup_that_hangs_fails`, which fails without the fix.

**Cost.** None.

**Review.** Two prefetches on a frozen disk both failed with "the disk hangs" within 25 s, a reader of one of them was served meanwhile, and staging worked after the thaw.
