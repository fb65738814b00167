# A1. A scheduled `gc` deleted a version that had been loaded within the grace
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** With no fault, 6 of 7 scheduled runs did so.

**Cause.** `gc` asked the fleet about one plan's versions, and then read the clock and planned again.

**Fix.** A first fix asked about every version that would not be kept. Now one survey lists, asks and judges, by one reading of the clock. Later surveys only take candidates away.

**Test.** `a_version_that_falls_due_during_a_run_waits_for_the_next`.

**Cost.** Such a version waits for the next run.
