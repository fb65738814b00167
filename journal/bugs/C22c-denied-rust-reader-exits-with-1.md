# C22c. A Rust reader that storage denies exits with 1
Status: fixed

**Found by.** A reading of the fix of [C22a](C22a-rust-open-hangs-on-a-failed-load.md), by a model.

**How it showed.** A reader that waited in the gate was ended with 1, where `run` gives 77.

**Cause.** The guard had its own list of codes, with only bad data in it.

**Fix.** `RefusalKind::exit_code` covers every kind, and the command line asserts that its own code agrees.

**Test.** `a_waiting_reader_that_storage_denies_exits_as_run_does`.

**Cost.** None.
