# D310. An agent that is short of descriptors fails loads, and does not queue them
Status: open

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it shows.** With a hard limit of 256, 43 of 100 early loads of different versions exit with 1, "cannot write to its tier". With 4,096 all succeed.

**Cause.** Each such load takes about 4.5 descriptors, which nothing budgets. A shortage counts as a failure of the tier.

**Fix.** None was built. The socket's allowances end with the connection, which an early load and its gate outlive. To retry instead could wait for ever, once gates hold all that the store's reads need. Admission would have to count descriptors as it counts bytes.

**Test.** `test_a_load_waits_while_the_agent_is_short_of_descriptors` is expected to fail.
