# C8b. A reader under `run` sees errors before it is killed
Status: fixed

**Found by** an outside checker of the promises.

**How it showed.** In 10 of 145 cases where a gate was killed, the command got ENOTCONN for its files before `run` ended it. The checker counts that against promise 122.

**Cause.** `run` looks at the gate every tenth of a second, and the kernel fails calls at once.

**Fix.** A reader starts early only if it [holds the gate's device](../holding-the-device.md). Any other waits for the whole version.

**Test.** `roots_run_kills_its_command_before_a_call_fails_in_a_dead_gate`, `a_run_that_cannot_hold_the_gates_device_says_so_and_waits_for_the_whole_version`,
`a_reader_ends_before_its_call_fails_in_a_dead_gate` and `test_it_and_any_outsider_are_ended_before_a_call_fails`. A reproduction that needs another user's `run` to start early no longer applies.

**Cost.** Only root, outside a container, and volumes start early.
