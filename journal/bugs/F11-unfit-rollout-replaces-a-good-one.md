# F11. A rollout that fits no target replaces a good one
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** The version was smaller than both memory tiers together, but the node had no gate, or one file fitted neither tier.

**Cause.** The check only added caps.

**Fix.** A status says how the node places files, and the check uses the cache's own packing.

**Test.** `nor_does_one_that_is_smaller_than_the_tiers_but_cannot_be_placed`.

**Cost.** One small field in each status.
