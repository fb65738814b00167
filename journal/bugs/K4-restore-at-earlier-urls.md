# K4. A restore at earlier URLs undoes confirmed commands
Status: open

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** etcd was restored at new URLs, and the fleet went on there. The same backup was then restored at the first URLs. A cancelled rollout came back, and a declared pin went, though every agent knew better.

**Cause.** An agent that returns to an earlier address takes the time between for a drill, and drops what it heard there. The record at that address is the same in both cases.

**No fix is right in every case.** Take a fleet of A and B, with B down throughout. In one history A is lent to a drill at new URLs, takes an eviction there, and comes back.
In the other the fleet moves to those URLs, takes the same eviction, and is restored at the first ones from the same backup. A sees the same bytes in both, and must drop the eviction in the first and bring it in the second.

**Weighed.** Agents that never left the first address would prove a drill, but their absence proves nothing, as above. A wrong guess would give a drill's evictions to the real fleet, which is worse than this.

A restore while every witness is down cannot be noticed at all: see [what no design can know](../the-fleets-record.md#what-no-design-can-know). It is put right when one returns.

**Test.** `a_restore_at_earlier_urls_undoes_nothing`, which is expected to fail.
