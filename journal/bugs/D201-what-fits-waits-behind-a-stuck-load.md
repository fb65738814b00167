# D201. A version that fits gets 75, or waits, behind a load that waits for a lease
Status: open

**Found by** a separate test of 0.4.0.

**How it showed.** In 100 MB, a server had 60, and another 60 were queued behind its lease, perhaps for days. `--no-wait` then refused 2 MB, and `--on-change` stopped following.

**Cause.** A load could pass another only into a tier that the other could not use.

**Fix.** None. One was built, and undone (b2bf5797). It let a load pass into any room that was of no use to those ahead, whichever leases ended, and a property test held it against every order of those.
But that test shared the rule's model, in which a copy comes free whole and a load goes into one tier. A separate test then showed three faults:

- With a lasting lease on a part, or `--with` across two tiers, 100 small loads in a row passed a queued one, which waited all 100 s. We had guessed "one more lease".
- A passing load evicted the queued load's own cached base, or a version in RAM while the accelerator had room.
- It still gave 75 if two ranks waited for one version, or beside a pin.

To pass whenever both fit the cap starves the earlier load too, if a second lease lasts. A sound rule must ask the real planner whether the earlier load still fits, with the newcomer placed.

**Test.** `passing::loads_pass_one_that_waits_for_a_lease_for_as_long_as_they_take_nothing_from_it`, which is expected to fail.

**Cost.** None.
