# F220. A changed disk takes the pins, and an empty `owner` refuses them
Status: fixed

**Found by** the outside check of the promises, on b612b011: 210 breaches of promise 136, and 86 of promise 30.

**Cause.** `--state-dir` lay under `--disk-dir`, and the default folder, in memory, got no spare even under `--allow-volatile-pins`. So the disk had every copy. And an `owner` file that was empty after a power cut counted as another agent's.

**Fix.** With that flag the default folder gets a spare. An empty `owner` is replaced.

**Test.** `an_agent_that_may_keep_pins_in_memory_has_a_spare…` and `an_empty_file_names_no_owner`.

**Cost.** One more write for each change, under that flag.
