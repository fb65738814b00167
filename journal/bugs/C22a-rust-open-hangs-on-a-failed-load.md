# C22a. A Rust reader that opens a late file by path outlives a failed load
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** After `load_early`, the source proved bad, and `fs::read` under `path()` never returned.

**Cause.** The lease's guard looks for spoilt files and a lost gate, but not for a failed load.

**Fix.** Once a thread of the process or of its children has waited in the gate for a second, the guard asks the agent. If the load fails and one still waits, it ends the process. One that handles the error and waits nowhere is spared.

That took 2.06 s after the load's failure, since the agent answers a question that is younger than the bad read by a new attempt. The test's bound of 2 s, which had been dropped, showed it when it came back.
So the guard now follows the first load from the lease on, as `run` does.

**Test.** `a_reader_that_waits_in_the_gate_does_not_outlive_a_failed_load`.

**Cost.** While a version arrives, each check reads a file for each thread, and the guard keeps a connection.
