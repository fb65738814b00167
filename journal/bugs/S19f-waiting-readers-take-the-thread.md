# S19f. Many loads that wait in line, beside many cached versions, take the agent's thread
Status: open

**How it showed.** In a test of the cache, 100 readers that wait for room beside 100 cached versions keep its thread busy. Rollouts that wait for their turn behind such a reader poll in the same way.

**Found by.** The tester who found [S19e](S19e-waiting-rollouts-take-the-thread.md), by reading.

**Cause.** Each waiting load polls every 10 ms, and makes a plan, which looks at the leases of every cached version, even if it is not its turn.

**Fix.** None yet. The pause of S19e does not suit loads that wait in line: each would hold up all behind it. One look at the leases could serve all the polls of an interval; that is untried.

**Test.** `crates/cache/src/tests/polling.rs::readers_that_wait_for_room_leave_the_thread_free`, which is expected to fail.
