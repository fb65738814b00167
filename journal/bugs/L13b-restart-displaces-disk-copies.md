# L13b. Restarting the agent, or one more reader of a cached version, deletes a staged disk copy
Status: fixed

**How it showed.** In a random stress, a version that `ls` had shown whole on disk was gone after a restart. On a disk with room for one of two idle
versions, each restart swapped them. A version that a prefetch had staged went the same way, as the cost of [L13a](L13a-catching-up-displaces-what-was-staged.md) admitted.

**Cause.** At start, and at each admission, any version in memory that lacked a disk copy could displace any other. And only the running agent knew what was staged.

**Fix.** Only a version that is being loaded, or is leaving memory, does that. Any other goes by the rule for catching up: it must be in use, and takes only the room
of what is idle and was not staged. An empty file `prefetched` in a copy's folder tells the next agent which that is.

**Test.** `crates/cache/src/tests/disk_prefetch.rs`: `neither_a_restart_nor_a_reader_of_a_cached_version_displaces_what_was_staged` and
`idle_versions_do_not_take_turns_on_the_disk_at_each_restart`. Each fails without the fix.

**Cost.** A served version that a prefetch has displaced stays off the disk, and is reported so, until there is room, it is loaded anew, or [the mark ends](L13c-old-staged-copy-keeps-its-room.md). Earlier builds ignore the new file.

**Review.** On a real agent, the mark never ended ([L13c](L13c-old-staged-copy-keeps-its-room.md)), and a promotion still displaced a staged copy
([L13d](L13d-promotion-displaces-what-was-staged.md)). After those fixes, a stress with power cuts and a tight disk saw no version left off it in silence, or beside free room, and no two take turns.
