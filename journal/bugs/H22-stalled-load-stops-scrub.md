# H22. A load that waited for storage stopped the scrub
Status: fixed

**How it showed.** Rot went unfound for as long as a prefetch waited, which may be a day.

**Found by** the first reviews, of fe1f93d.

**Cause.** The scrub stood still while any replica was claimed and unfinished.

**Fix.** That rule is gone. The agent already pauses the scrub while bytes move.

**Test.** `crates/cache/src/tests/rot.rs::the_scrub_keeps_to_its_period_and_its_rate_and_goes_on_beside_a_load_that_waits`, which fails
without the fix.

**Cost.** None.

**Review.** Beside a prefetch from a source that hung and a queued load, a scrub every 2 s found rot in 2 s. The changed test drops only the rule that was the bug.
