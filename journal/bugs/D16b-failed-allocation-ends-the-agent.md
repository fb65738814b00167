# D16b. A failed allocation ends the agent
Status: open

**Found by** a test of what the fix of D16 left, by a model.

**How it showed.** A running agent's `RLIMIT_DATA` was lowered to one page, and it died in the next load. With `RUST_BACKTRACE=1`,
8 of 8 runs hung for the test's 60 s instead. In the log that was read, a new thread had panicked for want of a signal stack, and its backtrace never came.

**Cause.** Rust aborts when an allocation fails. By reading, the hang is the report of that failure waiting for the lock that the panic's backtrace holds.

**Tried.** The hang is fixed: a thread whose allocation fails while it panics now aborts at once (`cli/src/allocator.rs`). The agent then ended in 15 of 15 runs, each of about 2 s. Without that, 3 of 4 runs hung for 45 s.
Against the abort itself, the allocator was given a reserve of 1 GiB, mapped from the start, for whatever the system refused ([the patch](../four-trials-for-readers.patch)).
No allocation failed then, but the agent still aborted in its first load, in 5 of 5 runs. The standard library maps a signal stack for each new thread, past the allocator, and aborts if it cannot.
So every thread would have to be made in advance as well, and a reserve still only moves the limit. Beyond it, the standard library, tokio and the other libraries allocate with no way to return a failure, so an allocator can only abort or wait, and waiting is the hang.
As a test, capping address space at its present size and sending long requests did not end the agent.

**Test.** `test_an_agent_outlives_a_failed_allocation`, which is expected to fail, and `test_a_failed_allocation_does_not_hang_an_agent_that_prints_backtraces`.
