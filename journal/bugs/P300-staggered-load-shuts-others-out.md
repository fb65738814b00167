# P300. Under a cap, a staggered load shut every new version out
Status: fixed

**Found by** a separate test of the agents, by a model. 0.4.0 has it too.

**How it showed.** Seven servers asked for 400 MB, 1.3 s apart, under a cap of 4 MB/s. A model of 1 MB then got no byte in 65 s.

**Cause.** Each new reader's first chunk was free, and was booked as debt. The running version kept the whole cap, so the debt was never paid, and no new version began while there was any.

**Fix.** [One bucket](../one-bucket.md), which has no debts.

**Test.** `servers_that_arrive_one_by_one_under_a_cap_shut_out_no_other_version`, in the simulator.
