# C8a. A dead gate is reported as bad data, or with no cause
Status: fixed

**Found by.** A separate test of the core, by a model, and a test that failed on a busy machine.

**How it showed.** A spread version's gate was killed, and `run` exited with 65 in 10 runs of 10 if another reader came at once. A Python reader was killed with nothing on its standard error.

**Cause.** The agent notes that death in the lease, which was read first. By a reading of the code, Python's watcher searched every process's mappings twice before it spoke, and the agent kills a second after the death.

**Fix.** The check asks the gate first. The watcher looks at its own reader, and speaks, before any search.

**Test.** `a_dead_gate_is_not_taken_for_bad_data_though_the_agent_notices_first` and `test_so_is_one_whose_gate_dies`. The second failure was not reproduced.

**Cost.** None.
