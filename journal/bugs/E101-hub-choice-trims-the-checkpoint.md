# E101. A variable that was meant for `run hf://` trims a trainer's checkpoint
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** `CHAINLOAD_EXCLUDE='*.bin'` was set to skip the hub's second copy of the weights. The trainer's `chainload.publish` then left out a file of its own, with no warning.

**Cause.** `run` passed the variable on, and so did Python. `CHAINLOAD_ONLY`, `_DETACH`, `_CANCEL` and `_BACK` reached Python's other calls likewise.

**Fix.** `run hf://` keeps its choice of files from its command. Python ignores the variables that would change what a call does.
At first it also ignored `CHAINLOAD_INCLUDE`, `_EXCLUDE`, `_DOMAINS`, `_NODES` and `_SELECT`. A separate test then published an excluded secret, and staged it on every node. So those five work as in 0.4.0.

**Test.** `test_the_choice_of_the_hubs_files_does_not_reach_the_command`, `test_no_variable_changes_what_a_call_does`, `test_a_variable_narrows_the_files` and `test_a_variable_narrows_the_nodes`.

**Cost.** A program that set another flag of Python's calls by a variable, such as `CHAINLOAD_UPLOAD`, must pass the argument.
