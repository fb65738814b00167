# H12. The agent aborted if it could not start a thread
Status: fixed

**How it showed.** At a limit on tasks, an `ls` killed it.
**Found by** the first reviews, of fe1f93d.
**Cause.** Tokio panics if its blocking pool is empty and cannot start a thread. The agent's emptied after a second, and the
store's began empty.
**Fix.** The agent's pool starts one thread at once, and its threads never end, so work queues instead. The store has a small pool
of its own, in which work waits until a thread can be started.
**Test.** `crates/cli/tests/cluster/local/threads.rs::an_agent_that_can_start_no_thread_for_a_while_carries_on`, which fails
without the fix.
**Cost.** An idle agent keeps up to 8 more threads.

**Review.** With no thread to spare for 6 s, an agent with a disk tier, a scrub and a registry got eight commands, a SIGHUP and a request for metrics at once, on a
directory and over HTTP. Some requests failed, nothing panicked, and later loads were right.
