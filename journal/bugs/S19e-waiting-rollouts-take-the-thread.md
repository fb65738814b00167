# S19e. Rollouts that waited for room took the agent's thread
Status: fixed

**How it showed.** In plain use, 30 beside 100 small cached versions took all of it. With 120 beside 300, on a busy machine, a cold load of 1 kB took 40 s and the agent lost etcd.

**Found by.** A tester of [S19b](S19b-made-up-rollouts.md), on real processes.

**Cause.** Each waiting load polled every 10 ms, and each poll looks at the leases of every cached version.

**Fix.** A prefetch that waits for room pauses for four times as long as its poll took, times the length of the queue, and 20 s at most. No load waits behind such a prefetch.
Readers poll as before ([S19f](S19f-waiting-readers-take-the-thread.md)), and so does a prefetch that waits for its turn or for another load.

**Test.** `crates/cache/src/tests/polling.rs::prefetches_that_wait_for_room_leave_the_thread_free`, which fails without the fix.

**Cost.** Where many wait beside many cached versions, a prefetch notices room up to 20 s late.
