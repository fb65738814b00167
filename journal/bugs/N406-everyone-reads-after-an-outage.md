# N406. After a minute's outage of storage, every loader read at once
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** With two readers allowed, all twelve nodes read for 4 to 5 s when storage returned, against promise 20.

**Cause.** A load that has had no chunk for 40 s asks its own leader for one every second, with no permit. In an outage all do.

**Fix.** Once storage has failed every loader for 20 s, and refused none, the coordinator tells them to wait. Permits go to whoever has failed least, so each still has its tries. In the simulator four read at once, from up to eleven.

**Cost.** For 20 s after such an outage, a starving load does not ask its leader.

**Test.** `loads_that_have_starved_through_an_outage_keep_to_the_budget_of_readers`, in `testing/sim/tests/sim/budget.rs`.
