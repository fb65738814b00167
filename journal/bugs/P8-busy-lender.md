# P8. A load failed because the peer that could read for it was busy
Status: fixed

**How it showed.** A denied node exited with 65 after 1.6 s, while its mate was loading another version from slow storage. The
first reproduction now loads in 3 s.
**Found by** the first reviews, of fe1f93d.
**Cause.** A busy agent stood down as a lender, and the planner took no lenders for no hope. Also, a chunk that was read for a
check was never reported to the fleet.
**Fix.** No load is given up before a `Check`, which brings back busy and slow lenders. A domain reports a checked chunk that it
holds.
**Test.** `testing/sim/tests/sim/storage_views.rs::a_host_that_is_busy_with_slow_storage_still_lends_to_one_that_is_denied`, which
fails without the fix.
**Cost.** A load that nobody can supply may fail 1.5 s later.

**Review.** The first reproduction loads in 3 s. A lone real loader that is denied, with helpers only in another rack, is as quick as before. The changed tests of `inquiry.rs` are as strict: a manifest is still given up after 1.5 s.
