# Q300. A test of a late eviction fails on a fast machine
Status: fixed

**Found by** CI.

**How it showed.** `an_eviction_that_is_heard_late_spares_a_later_load` waited two minutes for a node to obey an eviction. It then passed 100 of 100 runs on a busy machine.

**Cause.** A load counts as coming before later orders only once its node has read the registry, which a new agent tries four times a second. The test took `status` for that read, and then cut the node off.
But `status` settled nothing. If all that took under 250 ms, the node rightly kept the copy, as disputed. With that pause raised to 9 s the test failed in just that way; we infer it for the run in CI.

**Fix.** `status` settles the asked node's acts while it waits for the registry. The test also waits until its node is in touch, before the load.

**Test.** That one, which passes with the pause of 9 s too.
