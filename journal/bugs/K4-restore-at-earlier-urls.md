# K4. A restore at earlier URLs undoes confirmed commands
Status: open

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** etcd was restored at new URLs, and the fleet went on there. The same backup was then restored at the first URLs. A cancelled rollout came back, and a declared pin went, though every agent knew better.

**Cause.** An agent that returns to an earlier address takes the time between for a drill, and drops what it heard there. The record at that address is the same in both cases.

**Fix.** None was tried. The members could tell the two apart: after a drill, the first address still has agents that never left it. So an agent would keep its former copy, and bring it once the roster has shown no such agent for 30 s.
That needs the members of both registries, less the stale entries that each backup has. A mistake there gives a drill's evictions to the real fleet, which is worse than this.

A restore while every witness is down cannot be noticed at all: see [what no design can know](../the-fleets-record.md#what-no-design-can-know). It is put right when one returns.

**Test.** `a_restore_at_earlier_urls_undoes_nothing`, which is expected to fail.
