# P1a. A load that is given nothing for over 4 minutes reads storage, even if nothing has failed
Status: open

**How it showed.** In the simulator, where one read of storage takes 400 s, the reader's rack-mates read that chunk too.
**Cause.** A peer that says for ever that a chunk is coming cannot be told, in any finite time, from one that is right. Promise 4
needs a limit, and promise 5 forbids one.
**Fix.** None is possible. Promise 4 wins, after 250 to 330 s without a chunk.
**Test.** `testing/sim/tests/sim/stalls.rs::nobody_reads_unbidden_however_slow_storage_is` is expected to fail.
**Cost.** None.

**Review.** Only read, and its test was run. The argument holds.
