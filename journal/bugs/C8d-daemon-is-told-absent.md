# C8d. A daemon is told that its weights are absent before it is killed
Status: fixed

**Found by** a separate test, by a model.

**How it showed.** A daemon worked in its model's folder, and the gate was killed. It found no weights for up to 0.5 s, or for as long as its keeper was starved.

**Cause.** Only `run` held the gate's device, and it had returned. The keeper held none, and searched every process twice before it killed any. A spread version's daemons even had 10 s of grace.

**Fix.** The keeper holds the device from before the command starts, and lets go only after it has killed all its descendants.

**Test.** `a_daemon_is_killed_before_a_call_fails_in_a_dead_gate`, and `a_daemon_is_ended_if_the_gate_of_its_spread_version_dies`.

**Cost.** A spread version's daemon gets no SIGTERM first.
