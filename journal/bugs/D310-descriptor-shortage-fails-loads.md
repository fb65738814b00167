# D310. An agent that is short of descriptors fails loads, and does not queue them
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it shows.** With a hard limit of 256, 43 of 100 early loads of different versions exit with 1, "cannot write to its tier". With 4,096 all succeed.

**Cause.** Each such load takes about 4.5 descriptors, which nothing budgets. A shortage counts as a failure of the tier.

**Fix.** Readers' loads fetch at most one version for each eight descriptors at once, and the others wait with their room reserved (`agent/src/loads/descriptors.rs`). A load that runs out all the same is tried again.
The socket's allowances would not do, since they end with the connection, which an early load outlives. Nor would retries alone: early loads would take all that the store's reads need.

**Test.** `test_more_versions_start_early_than_the_agent_has_descriptors_for`, and `test_a_load_waits_while_the_agent_is_short_of_descriptors`, which was the expected failure.

**Cost.** If so many versions hang in storage, 128 under a limit of 1,024, no further one is fetched until one ends. With `--no-wait` such a load exits with 75. Prefetches are not counted.
