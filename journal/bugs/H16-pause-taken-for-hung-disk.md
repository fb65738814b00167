# H16. A node that freezes for 6 s fails its disk prefetch
Status: fixed

**How it showed.** About half of such pauses ended in "the disk hangs", on a sound disk.

**Found by** the first reviews, of fe1f93d.

**Cause.** The watchdog counted time in which the process did not run.

**Fix.** A time limit is a series of steps of at most 100 ms, each of which counts for no more than was planned (`Patience`).
The waits for a backup, for a sync and in `evict` use it too.

**Test.** `crates/watchdog/src/tests.rs::time_in_which_the_process_was_stopped_is_not_held_against_the_device`, which fails without the fix.

**Cost.** None.

**Not this bug.** `a_disk_that_is_slower_than_the_link_gets_the_flag_named_and_touches_no_network` failed now and then because the test was wrong. In one order
of seniority, the peer calls the rebooted node about the first load 1.2 s later, with 191 bytes, whether or not it loads anything. The test looks after 1 s.
It now reboots both nodes first, and its assertions are unchanged.

**Review.** The first reproduction passes. The old test was indeed wrong: with no load at all, its node received about 200 bytes within 3 s, in 6 runs of 6. The new one is as strict: it received none in 6 runs, and some in all 6 with `--restore-from-peers`.
