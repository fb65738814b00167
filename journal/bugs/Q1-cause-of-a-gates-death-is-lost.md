# Q1. A pod's event lost the cause of a gate's death
Status: fixed

**Found by.** A test that failed now and then, and a separate test of the checks, by a model.

**How it showed.** A gate died while the plug-in was away. The pod's event said only "the model had failed before this plug-in started".
The test failed 2 runs of 60 on a busy machine, and 10 of 10 with the plug-in away for half a second.

**Cause.** The guard bars the target when the gate dies. The next plug-in saw the bar, and never looked for its cause.

**Fix.** It checks the lease and the gate first.

**Test.** `the_death_of_a_gate_that_is_needed_ends_its_containers_even_if_the_plugin_was_away` now waits for the bar, and so always fails without the fix.

**Cost.** None.
