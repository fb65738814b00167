# Q9. Two tests have waited in vain for a copy
Status: fixed

**Found by** the test suite.

**How it showed.** `a_load_that_a_prefetch_has_left_keeps_no_other_version_off_the_disk` has twice waited a minute for a copy on disk.
`a_prefetch_that_a_job_keeps_evicting_rests_and_is_staged_once_that_has_ended` once waited two for a prefetch to take its room, on a starved machine.

**Tried.** The first passed 1,152 runs on its own, 506 of them crowded on four cores. We suspected a lost wake-up in the wait for restores, wrongly.
Two injected delays then repeated both at the first try: 100 ms for 10 in the backup's pause, and 6 s before each of the job's loads.

**Cause.** The first was the agent's fault. A backup evicted an idle copy and slept. Meanwhile the catch-up found free room, and wrote the victim there again.
The test calls that every 2 ms, so the two took turns for good. An agent calls it every second, but a large victim takes many seconds to unlink.

The second was the test's. The prefetch finished while the job was starting, the job evicted it, and a rollout does not stage again what a reader has evicted.

**Fix.** No copy catches up while a backup has yet to get its room. In that one order of events, the second test now asks for the prefetch again, and still requires it to be staged.

**Test.** `a_backups_victim_does_not_take_back_the_room_that_it_has_left`. The first test above is unchanged.

**Cost.** A backup that waits for another load to copy from the disk holds up the catch-up for that long.
