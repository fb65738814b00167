# S19f. Many loads that wait in line, beside many cached versions, take the agent's thread
Status: fixed

**How it showed.** In a test of the cache, 100 readers that wait for room beside 100 cached versions keep its thread busy. Rollouts that wait for their turn behind such a reader poll in the same way.

**Found by.** The separate review that found [S19e](S19e-waiting-rollouts-take-the-thread.md), by reading.

**Cause.** Each waiting load polled every 10 ms, and made a plan, which looks at the leases of every cached version, even if it was not its turn.

**Fix.** A load that waits for its turn, a drain or an `unpin` pauses for eight times as long as its poll took, times the length of the queue. It polls at once when the first in line changes or moves,
when the number of pins changes, or when another load begins or ends its version, all of which it can see cheaply. The first in line pauses for eight times its poll, and 200 ms at most.
A poll's time is the lesser of the last two, so one stop of the agent no longer stretches a pause, nor that of S19e.

**Test.** In `crates/cache/src/tests/polling.rs`: `readers_that_wait_for_room_leave_the_thread_free` and `and_so_do_those_that_wait_for_an_unpin`. Each fails without the fix.
On a debug agent on a busy machine, with 60 readers waiting beside 100 versions, a cached `run` took 0.03 s instead of 2 s.

**Cost.** Beside many cached versions, the first in line notices room up to 200 ms late. If many wait too, one that could pass them in the other tier, or whose drain has ended, may be up to 20 s late.
Each change at the head of the line still costs a poll by all, and a load that waits for another of its own version polls as before.
While 200 readers arrive at once, a cached `run` still takes 16 to 19 s.

**Review,** by a separate review. On a real agent with 100 to 300 cached versions and 20 to 200 waiting readers, none was starved or stuck through a lease's end, an unpin, a pause of the agent or a drain (33 s on both builds). Beside a standing line of 200, a cached `run` mostly took under 0.1 s, against 15 s before. While 200 arrive at once it still takes 16 to 19 s, as before.

**What it left.** The slow `run` while 200 readers arrive is [R16a](R16a-hundreds-of-versions-at-once.md). The other delays are within promise 4.
