# L14b. A new version's backup evicted its base, before the load had copied from it
Status: fixed

**How it showed.** The disk held the last version of a model and an unrelated one. The next version, which differed by a byte, was all read from storage.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Admission marks the earlier version as replaced, which makes it the first victim, and the backup made its room at once.

**Fix.** A backup evicts nothing until its load has copied what the node has.

**Test.** `crates/cache/src/tests/tiers.rs::a_new_version_displaces_its_base_from_the_disk_only_after_copying_from_it`, which fails without the fix.

**Cost.** On a full disk, the backup begins only after that copying.

**Review,** by a separate review. A separate review reran the first case, also with `--early`, and one byte came from storage. Under `run --with`, the other version's backup still evicted the base first, and nearly all was fetched again.

**After the review.** No backup evicts a version while a load under one of its names has yet to copy. `a_companions_backup_leaves_the_base_until_it_has_been_copied_from` fails without that.

**Review,** by a separate review. A second review reran the case with `--with`, which now passes, and saw the new test fail without the fix. But a companion's backup still evicts the base of a fine-tune that has a name of its own, and about 60 of 64 MB were fetched again.

**After the second review.** The backup of a version that is in use evicts nothing while any load has yet to copy, so on a full disk it may begin later. `and_the_base_of_a_fine_tune_with_a_name_of_its_own` fails without that.
The backup of an idle version still goes by names alone: while it waited for an unrelated load, it could lose its only copy. That is [L14h](L14h-idle-backup-evicts-the-base.md).

**Review,** by a separate review. A third review loaded a fine-tune with a name of its own on a full disk, in seven ways beside other versions, twice each, and the base was always copied, not fetched; the build before fetched 58 of 64 MB. Beside loads and prefetches that storage was failing, a version in use still reached the disk at once. A slow disk was not tried.
