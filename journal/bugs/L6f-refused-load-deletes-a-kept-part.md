# L6f. A load that was refused deleted the kept part of a pinned version
Status: fixed

**How it showed.** A pinned version lay in both memory tiers, and the agent restarted with the accelerator off. A version that was larger than the caps was refused. With the accelerator back, the pinned one was absent.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Copies that could not be taken up at start were given up before each look at a load, whatever that would decide. So were those on disk, for a backup that had no room anyway.

**Fix.** The plan counts on their room, and they go only when it is the turn of a load that then fits.

**Test.** In `crates/cache/src/tests/flags.rs`, `but_not_to_a_load_that_is_refused` and `a_copy_that_could_not_be_read_gives_way_only_to_a_backup_that_then_fits`. Both fail without the fix.

**Cost.** None.

**Review,** by a separate review. With either memory tier off, the kept part of a pinned version outlasted loads that were refused or had to wait (6 of 6; the build before lost it in all), and gave way to plain, early and prefetch loads that needed its room. The change to backups was only read.
