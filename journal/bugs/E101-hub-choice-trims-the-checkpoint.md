# E101. A variable that was meant for `run hf://` trims a trainer's checkpoint
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** `CHAINLOAD_EXCLUDE='*.bin'` was set to skip the hub's second copy of the weights. The trainer's `chainload.publish` then left out a file of its own, with no warning.

**Cause.** `run` passed the variable on, and so did Python. `CHAINLOAD_ONLY`, `_DETACH`, `_CANCEL` and `_BACK` reached Python's other calls likewise.

**Fix.** `run hf://` keeps its choice of files from its command. In Python, only a call's arguments say what it does, and variables give only settings.

**Test.** `test_the_choice_of_the_hubs_files_does_not_reach_the_command` and `test_no_variable_makes_a_call_do_less_than_its_arguments_say`.

**Cost.** A program that chose Python's files or nodes by a variable must pass the argument.
