# D300. `--release-when-ready` ended a lease under a mapped file
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it showed.** The engine's first thread had called `pthread_exit`, and another served. `run` said that the lease had ended.

**Cause.** `/proc/PID/fd` and `maps` are the first thread's, and are empty once it has ended.

**Fix.** `run` asks the first thread that still has its memory, and reads that after the descriptors.

**Test.** `test_the_lease_stays_while_an_engine_whose_first_thread_has_ended_uses_a_file`.
