# D201. A version that fits gets 75, or waits, behind a load that waits for a lease
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** In 100 MB, a server had 60, and another 60 were queued behind its lease, perhaps for days. `--no-wait` then refused 2 MB, and `--on-change` stopped following.

**Cause.** A load could pass another only into a tier that the other could not use.

**Fix.** A load that fits now passes, unless some set of leases exists whose end would let an earlier load in, but not beside this one. [The decision](../passing.md) has the rules that lost.

**Test.** `cache/src/tests/passing.rs`: `loads_pass_one_that_waits_for_a_lease_for_as_long_as_they_take_nothing_from_it` was the expected failure, and the four tests after it are new.

**Cost.** A load that would pass asks the planner up to 1,024 times at each look at the queue, and 3 times beside one large lease.
