# P3. A planner that named no source hung a load for ever
Status: fixed

**How it showed.** A peer summoned an agent, answered its pings and planned nothing. The first reproduction now loads.
**Found by** the first reviews, of fe1f93d.
**Cause.** A load left its planner only if an upstream was at fault, and it had none.
**Fix.** The backstop of P1. A planner that names a live but useless source delays it to 330 s at most.
**Test.** `crates/chain/tests/useless_planner.rs::a_load_whose_planner_names_no_source_reads_storage`, which fails without the
fix.
**Cost.** None.

**Review.** Only read, and its test was run.
