# D12a. A frozen gate holds up the exit of `run`
Status: open, with no test yet

**Found by** a separate test of one node, by a model.

**How it showed.** The command of a spread version had exited, and `run` did not.

**Cause.** Probably the last look's `statfs`, which has no time limit.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.
