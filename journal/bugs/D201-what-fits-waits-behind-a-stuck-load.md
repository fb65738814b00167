# D201. A version that fits gets 75, or waits, behind a load that waits for a lease
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** In 100 MB, a server had 60, and another 60 were queued behind its lease, perhaps for days. `--no-wait` then refused 2 MB, and `--on-change` stopped following.

**Cause.** A load could pass another only into a tier that the other could not use.

**Fix.** It may pass into any room that is of no use to those ahead, whichever leases end (`queue/backfill.rs`). A tier that they cannot use is one such case, and its own rule has gone.

We considered two simpler rules. To pass whenever both fit the cap can starve the earlier load, if a second lease lasts. To give each queued load an allowance needs an account of who has passed it and ended.

**Test.** `passing::loads_pass_one_that_waits_for_a_lease_for_as_long_as_they_take_nothing_from_it`, and a property test against every order in which leases can end.

**Cost.** The rule takes a copy to come free whole, and a load to go into one tier. One that could have been spread, or have had the room of another's part, may now wait for one more lease.
