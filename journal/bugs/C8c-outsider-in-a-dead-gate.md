# C8c. A process that `run` did not start finds no weights in a dead gate
Status: fixed

**How it showed.** The agent and the gate were killed. A process that worked in the model's folder found no weights for all 20 s that were watched.

**Cause.** Only the agent had such processes ended.

**Fix.** `run` and our clients end everyone inside a dead gate before they let go of [the device](../holding-the-device.md).

**Test.** `with_no_agent_run_ends_an_outsider_in_a_dead_gate_before_its_call_fails`, `with_no_agent_it_ends_an_outsider_too` and `test_it_and_any_outsider_are_ended_before_a_call_fails`.

The first reproduction starts early under another user's `run`, which now waits. With root's `run` and `setpriv` in the command, 0.3.0 tells the outsider 15,630 times in 20 s that the weights are absent, and this build never does.
