# H46. A reader that needed a prefetch's room waited for its reads, even under `--no-wait`
Status: fixed

**How it showed.** Storage gave a node 100 kB/s. Beside a prefetch, `run --no-wait` of a version that was whole on its disk sat for 42 s, the time of one read. At 20 MB/s it took 0.5 s.

**Found by.** A separate review of the core, on real processes.

**Cause.** A prefetch that yields lets its fetches land, and each keeps its room. Admission takes that for a short wait, which `--no-wait` accepts.

**Fix.** Once a reader has asked for that room for 3 s, the relay gives those fetches up (`relay/src/session/preemption.rs`), whether from storage, a lender or a peer. The same runs took 3.4 s.
They are kept if a reader on the node wants that very version, since it needs their chunks.

**Test.** In `crates/cli/tests/cluster/rollouts.rs`: `a_reader_does_not_wait_for_a_prefetchs_slow_read_of_storage`, which fails without the fix, and `a_reader_does_not_wait_for_a_prefetchs_slow_fetch_from_a_peer`.
They replace an expected failure in the cache's tests, which had no relay to give anything up.

**Cost.** A read that is given up counts as made, so its domain reads that chunk again, and may warn of that. `--no-wait` still waits those 3 s.

**Review,** by a separate review. In fleets of 3 to 5 with slow storage or links, heads, middles and the only node that could read had their prefetches preempted: each such reader was served within 3.6 s, where the earlier build often passed a timeout of 15 s, and the other nodes' loads ended. It cost up to 1.6 copies from slow storage, where the earlier build read 1.0 to 1.3. The two new tests cover more than the one they replace, and a replay of the second on the earlier build was still waiting after 125 s, but by reading they allowed 120 s where it allowed 10. They now allow 10 too.
