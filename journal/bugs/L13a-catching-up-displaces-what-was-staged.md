# L13a. A version that was staged on disk is evicted a second later
Status: fixed

**How it showed.** The disk had room for one version, which a server was using. `prefetch --tier disk` of the next displaced it, and said "staged".
The served one then took the room back.

**Cause.** The fix to [L13](L13-skipped-disk-copy.md) let a leased version displace any copy that is not in use. It also counted only those, but then chose its victims among all.

**Fix.** A backup that catches up counts and chooses by one rule, `is_spare`, which leaves out what a prefetch has asked for.

**Test.** `crates/cache/src/tests/disk_prefetch.rs::a_version_that_catches_up_displaces_what_is_idle_but_not_what_was_staged`, which fails without the fix.
The test of L13 now fills the disk with a load, where it used a prefetch.

**Cost.** The served version stays off the disk, and is reported so. A restart or another reader still displaced the staged one, until [L13b](L13b-restart-displaces-disk-copies.md).

**Review.** On a real agent the staged copy stayed beside a served version. One more reader of the served one displaced it, as the cost says, though that
reader fetched nothing. A cancelled prefetch still keeps the served version off the disk, until its next load.
