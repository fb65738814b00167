# L13f. A restart deleted a whole disk copy, to back up part of a pinned version
Status: fixed

**How it showed.** The disk had room for one version. Another was pinned, half loaded, with nobody loading it. After a restart and a reboot with storage down, neither loaded.
**Found by** a separate review of the cache, on real processes.
**Cause.** At start, any version in use could displace an idle copy, whole or not.
**Fix.** Only one that is whole does.
**Test.** `crates/cache/src/tests/disk_prefetch.rs::a_restart_displaces_nothing_for_a_pinned_version_that_nobody_is_finishing`.
**Cost.** None.
**Review,** by a separate review. The first script passes. Another way to the same loss remained, with no restart: when part of a version that nobody was loading had to leave memory, its backup deleted a whole staged copy, 3 times of 3, as in the earlier build.
That is fixed as [L13g](L13g-leaving-memory-displaces-what-was-staged.md).
