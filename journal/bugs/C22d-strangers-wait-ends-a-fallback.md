# C22d. A reader that has turned to another version is killed while some other process waits for the failed one
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. [C22b](C22b-failed-load-ends-anothers-reader.md) admitted it.

**How it shows.** A Python server's early load fails. It leaves that model open, and waits for a late file of another version. An unrelated `cat` waits for a file of the first. The server is killed.

**Cause.** The watcher knows that its reader waits in some FUSE mount, and that somebody waits in its gate. It takes the two for one. Rust's guard has the same rule.

**Tried.** At first nothing was built. The gate could name the threads that wait, but it and its readers are often in different pid namespaces. A wrong match would leave a reader waiting for ever, which is [C22a](C22a-rust-open-hangs-on-a-failed-load.md).

**Fix.** A reader asks the gate about each of its waiting threads, by a name that is the same from any pid namespace: the thread's innermost id, and the id of its first mount (`thread_name` in `crates/paths/src/gate.rs`).
A waiter that the gate cannot see matches every name. No such reader is allowed to start early.

**Test.** `test_it_is_spared_though_another_process_waits_for_the_failed_one`, which fails without the fix.
`test_the_gate_knows_a_waiter_that_has_another_id_in_its_container` holds the other side. For Rust, C22a's tests do, and no test spares a reader.

**Cost.** After a failed load, each question has the gate read two files for each waiter.
