# H46. A reader that needs a prefetch's room waits for its reads, even under `--no-wait`
Status: open

**How it showed.** Storage gave a node 100 kB/s. Beside a prefetch, `run --no-wait` of a version that was whole on its disk sat for 42 s, the time of one read. At 20 MB/s it took 0.5 s.

**Found by.** A tester of the core, on real processes.

**Cause.** A prefetch that yields lets its fetches land, and each keeps its room. Admission takes that for a short wait, which `--no-wait` accepts.

**Fix.** None tried. The relay could abort those fetches after a short grace.

**Test.** `crates/cache/src/tests/admission.rs::a_reader_that_will_not_wait_is_not_held_by_the_slow_read_of_a_prefetch` is expected to fail.
