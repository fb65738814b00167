# H5. A reader cannot get past a disk prefetch of its own version
Status: fixed

**How it showed.** `--early` did not start early, and `--no-wait` waited, until all of the version was on disk. The prefetch yielded 90 times a second.

**Found by** the first reviews, of fe1f93d.

**Cause.** Disk and memory have separate lines, so the prefetch was admitted again before the reader could look.

**Fix.** A prefetch to disk waits while a reader of its version is on its way in. A reader tells it to yield only if it could then enter, so one that waits for a lease does not stop it.

**Test.** `crates/cache/src/tests/disk_prefetch.rs`: `a_prefetch_to_disk_that_has_yielded_stays_out_until_the_reader_is_in` and
`a_reader_that_waits_for_a_lease_does_not_stop_a_prefetch_to_disk`. Both fail without the fix.

**Cost.** None.

**Review.** The first reproduction passes, and so did readers racing prefetches and cancellations of their own versions.
