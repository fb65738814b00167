# Q9. Two tests have waited in vain for a copy
Status: open, with no test yet

**Found by** the test suite.

**How it showed.** `a_load_that_a_prefetch_has_left_keeps_no_other_version_off_the_disk` has twice waited a minute for a copy on disk.
`a_prefetch_that_a_job_keeps_evicting_rests_and_is_staged_once_that_has_ended` once waited two for a prefetch to take its room, on a starved machine.

**Cause.** Not traced. In the second, the prefetch may have finished between the test's look and its next load, and so had no reason to return.

**Tried.** The first passed 1,152 runs on its own, 506 of them crowded on four cores. Neither test has been changed.

**Test.** None that fails every time.
