# C8f. Once `run` has been killed, an outsider finds no weights in a dead gate
Status: open

**Found by** a review of the release, by a model. It is what the fix of [C8c](C8c-outsider-in-a-dead-gate.md) leaves.

**How it shows.** A process that `run --early` did not start, such as a container, works in the model's folder. `run`, its keeper and its command are killed, and then the agent and the gate.
The outsider's search for weights found none, 16,323 and 16,219 times in the 20 s of two runs.

**Cause.** Calls wait in a dead gate only while somebody [holds its device](../holding-the-device.md). An outsider inherits no copy, and every holder has gone, as has everybody who would kill it.

**Attempts.** None was built. One more holder can be killed too.
The gate could make a process that holds no device wait at its first call until the version is whole. That would end the early start of `run --early -- docker run`.

A volume with `early: "true"` has the same gap, if [its guard and the plug-in are killed with the gate](../volumes-wait.md).

**Test.** `crates/cli/tests/cluster/local/gates/deaths.rs::an_outsider_is_not_told_that_a_file_is_absent_once_run_has_been_killed` is expected to fail, with both kinds of gate.
