# P400. Under a very low cap, a load goes over a minute without a chunk
Status: open

**Found by** a model, by reading.

**How it showed.** In the simulator, a load of chunks of 200 kB under a cap of 2 kB/s gets its first after 100 s. Promise 4 allows a minute.

**Cause.** A chunk is paid for before it is granted.

**No fix is possible.** In n minutes promise 4 demands n chunks, and promise 20 allows n minutes' worth of the cap. If a chunk is over a minute's worth, one of them must break. So it is with k loads of different chunks, and a k-th of that size.
A free first chunk would only put that off by one chunk, and was [P7d](P7d-first-chunks-beyond-the-cap.md). Here the cap wins, since the operator has asked for it, and the load does end.

**Test.** `testing/sim/tests/sim/budget.rs::a_load_gets_a_chunk_a_minute_under_any_cap` is expected to fail.
