# D5i. A load that waits for late room fails the readers of a cached version
Status: fixed

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A tier's file system had 32 MB, less than its cap. A load ran out beside a leased version, and for 10 s a new part of that one failed for want of space. The load waited even with `--no-wait`. D5d's fix bred this.

**Cause.** `LateRoom` keeps what the load has written while it waits, although leased files fill the file system, so that no room can come.

The part's reader did not wait either: it lacked no chunk, so it found "room" at once, and used up its four tries in 0.3 s.

**Fix.** A load gives up at once if its file system is too small for it beside what is cached there. One that lacks only its folder waits for a free page.

**Test.** `test_a_load_that_runs_out_fails_no_reader_of_a_cached_version` and `test_a_cached_part_outwaits_a_load_that_strangers_files_keep_out`. Both fail without the fix.

**Cost.** Where other programs' files fill the file system, a new part waits with the load, for up to 10 s.
