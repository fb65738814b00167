# S19e. Rollouts that waited for room took the agent's thread
Status: fixed

**How it showed.** In plain use, 30 beside 100 small cached versions took all of it. With 120 beside 300, on a busy machine, a cold load of 1 kB took 40 s and the agent lost etcd.

**Found by.** A separate review of [S19b](S19b-made-up-rollouts.md), on real processes.

**Cause.** Each waiting load polled every 10 ms, and each poll looks at the leases of every cached version.

**Fix.** A prefetch that waits for room pauses for four times as long as its poll took, times the length of the queue, and 20 s at most. No load waits behind such a prefetch.
The loads that wait in line are [S19f](S19f-waiting-readers-take-the-thread.md).

**Test.** `crates/cache/src/tests/polling.rs::prefetches_that_wait_for_room_leave_the_thread_free`, which fails without the fix.

**Cost.** Where many wait beside many cached versions, a prefetch notices room up to 20 s late. So may a lone one, after a stall of the agent.

**Review,** by a separate review. With up to 120 waiting beside 300 or more versions, they took 23 to 31% of the thread; readers, `--cancel` and `evict` answered within 0.2 s, and the first was staged within 0.4 s of there being room (the last of 119 after 25 s, with readers taking up to 0.7 s meanwhile). A poll is timed by the wall clock, so after 12 of 84 stops of the agent for 3 s, a lone prefetch noticed room 12 s late, which the earlier build never did in 40. By reading, a pause can also stretch the 25 s after which a prefetch that is queued for a hung disk fails.
