# D12a. A frozen gate holds up the exit of `run`
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** The command of a spread version had exited, and `run` did not.

**Cause.** The last look's `statfs` had no time limit.

**Fix.** It has 5 s. A gate that gives no answer lives, so it has failed none of the command's calls, and the command's code stands.

**Test.** `a_frozen_gate_does_not_hold_up_the_exit_of_run`.

**Cost.** One short-lived thread for each version as `run` ends.
