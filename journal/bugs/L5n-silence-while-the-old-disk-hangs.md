# L5n. While the old disk hung, nothing reached the new one, and nothing said so
Status: fixed

**How it showed.** A disk froze under a backup, and another was mounted over it a second later. A version that was loaded then was not on disk after 70 s, and neither `status` nor the log said so.

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** Since [L5g](L5g-old-folder-is-believed-of-the-new.md) the new folder waits for the old one's backups. The probe found the new disk sound, and backups that were refused meanwhile did not count as failed.

**Fix.** Until the new folder is taken up, `status` and `versions_not_on_disk` count what is only in memory. After 5 s the log warns once. The wait itself stays.

**Test.** In `crates/cache/src/tests/remount.rs`: `a_version_is_reported_as_not_on_disk_while_the_old_folder_is_not_let_go`. It fails without the fix.

**Cost.** Any change of the folder may show in `status` for a second or two.

**Review,** by a separate review. With the old disk frozen under a backup, an eviction or a prefetch, or a read-only one mounted over it, `status` reported what was only in memory and the log warned; after a thaw it was written. A `pin` that hung on the old disk made a later one fail after 20 s, and say so, though the new disk was sound and in use.
