# R304. A large fleet's planner that had paused with CPU to spare was kept until its next pause
Status: fixed

**Found by** a model, when a test of the simulator failed under a new order of messages.

**How it showed.** Healthy nodes took 9.3 s, where 6.8 is usual. On waking, the planner said that it was busy, and not that it stood aside.

**Cause.** A pause counts against a planner only after three calm samples of its CPU, of which the pause itself makes one. If the index's tick came first on waking, that sample had yet to be taken.

**Fix.** The pause is judged again once it has been (`health/meter.rs`).

**Test.** `successions.rs::a_large_fleet_leaves_a_planner_that_is_late_with_cpu_to_spare`, which failed in that order. The worst of 48 orders went from 9.5 s to 7.3.
