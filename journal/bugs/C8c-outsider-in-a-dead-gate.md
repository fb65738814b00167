# C8c. A process that `run` did not start finds no weights in a dead gate
Status: fixed

**How it showed.** The agent and the gate were killed. A process that worked in the model's folder found no weights for all 20 s that were watched.

**Cause.** Only the agent had such processes ended.

**Fix.** `run` ends everyone inside a dead gate before it lets go of [the device](../holding-the-device.md).

**Test.** `with_no_agent_run_ends_an_outsider_in_a_dead_gate_before_its_call_fails`.
