# C8e. Python's watcher stops itself in a dead gate
Status: fixed

**How it showed.** `test_it_and_any_outsider_are_ended_before_a_call_fails` hung twice in about 150 cases, at a load of 50 to 80. The killed reader could not die.

**Cause.** A thread of the watcher had the gate's folder open. So the watcher took itself for an outsider, stopped itself, and never let go of the device.

**Fix.** It passes over its own process.

**Test.** `test_a_watcher_that_has_a_dead_gates_folder_open_does_not_stop_itself`.
