# F307. A pin that has been undone cancels an eviction that a node missed
Status: fixed

**Found by** a separate test by a model, at the limits. The fix of the record bred it.

**How it showed.** A stopped node missed `evict`, `pin` and `unpin`. Its live rack peer ended with no copy, and it kept one.

**Cause.** The replay gave up the eviction as soon as it met the pin.

**Fix.** It does so only if the version ends pinned.

**Test.** `a_missed_eviction_holds_if_a_later_pin_has_been_undone`.
