# C23. A Rust server serves spoilt bytes while its log is held
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** 25 s after its file was spoilt, a server still answered from it, if a thread kept `stderr().lock()` or the log's pipe was full.

**Cause.** The guard wrote the cause through that lock, with no time limit, before it exited.

**Fix.** Another thread writes straight to the descriptor, and is given 0.25 s. Then the guard calls `_exit`, so no exit handler can hold it up either.

**Test.** `a_log_that_is_held_does_not_keep_a_reader_alive`. It reaches the same exit by a lost gate.

**Cost.** Such an exit flushes no buffers, and a stalled log misses the cause.
