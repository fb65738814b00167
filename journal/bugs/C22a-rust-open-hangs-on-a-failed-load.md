# C22a. A Rust reader that opens a late file by path outlives a failed load
Status: open

**Found by.** A separate test of the clients, by a model.

**How it showed.** After `load_early`, the source proved bad, and `fs::read` under `path()` never returned.

**Cause.** The lease's guard looks for spoilt files and a lost gate, but not for a failed load.

**Fix.** None was built. The guard could end the process, but must spare one that handles the error of `Arriving::wait_for` and has no thread in the gate.

**Test.** `a_reader_that_waits_in_the_gate_does_not_outlive_a_failed_load`, which is expected to fail.

**Cost.** None.
