# D16b. A failed allocation ends the agent
Status: open

**Found by** a test of what the fix of D16 left, by a model.

**How it showed.** A running agent's `RLIMIT_DATA` was lowered to one page, and it died in the next load. With `RUST_BACKTRACE=1`,
8 of 8 runs hung for the test's 60 s instead. In the log that was read, a new thread had panicked for want of a signal stack, and its backtrace never came.

**Cause.** Rust aborts when an allocation fails. The hang is not traced: the report of that failure may wait for the lock that the backtrace holds.

**Tried.** No fix: the libraries' allocations cannot fail softly. As a test, capping address space at its present size and sending long requests did not end the agent.

**Test.** `test_an_agent_outlives_a_failed_allocation`, which is expected to fail. It turns backtraces off.
