# P2. Every read of the manifest was cut short for a peer that could not be reached
Status: fixed

**How it showed.** With the faults of P1 and a manifest that took 3.5 s, a load never got it. The first reproduction now has it
after one read.
**Found by** the first reviews, of fe1f93d.
**Cause.** A fetch from a peer replaced the read of storage, and the planner forgot how often it had done that.
**Fix.** The two run side by side, and the first to end wins. Storage is asked after 10 s at the latest.
**Test.** `testing/sim/tests/sim/stalls.rs::a_slow_read_of_the_manifest_is_not_cut_short_for_such_a_holder`, which fails without
the fix.
**Cost.** A manifest may arrive twice.

**Review.** The first reproduction has the manifest after one read. A mistyped digest, and storage that denies everyone, still fail a real load in under 2 s.
