# L13. A version that once found no room on the disk is never written there, and nobody is told
Status: fixed

**How it showed.** Two versions loaded at once. The second gave up while the first had its whole size reserved, and a reboot fetched all of it.

**Found by** the first reviews, of fe1f93d.

**Cause.** A backup that gave up was tried again only by a new load or a restart, and logged nothing.

**Fix.** `Backups::catch_up` runs every second. It writes a version that is whole in memory once it fits in free space. One that is leased or pinned may also displace
those that are neither, so no two take turns. After an error it waits a minute. Until then the version shows in the log, in `status` and in `versions_not_on_disk`.

**Test.** `crates/cli/tests/cluster/disk_copies.rs::a_version_with_no_room_on_disk_is_reported_and_gets_there_once_there_is`, which fails without the fix.

**Cost.** A failing disk is written once a minute. Room still means room for the raw size, since a copy's coded size is not known beforehand.

**Review.** The first reproduction passes. Staging beside a served version showed L13a. Its test, which now fills the disk with a load, asserts all
that it did, and is nearer to how the bug showed. What it did before, displacing a staged copy, is what L13a forbids.
