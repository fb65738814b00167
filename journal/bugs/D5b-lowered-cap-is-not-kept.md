# D5b. A tier stayed above a lowered cap
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** An agent restarted with less memory under two servers. 70 s after their end, it had 84 MB under a cap of 48.

**Cause.** The excess was evicted only at the start.

**Fix.** The agent looks each second.

**Test.** `a_tier_shrinks_to_a_lowered_cap_once_its_readers_have_ended`.

**Cost.** None.
