# R8b. Other versions' errands made a healthy lender look long overdue
Status: fixed

**Found by** a separate test of the agents, by a model. It was never released.

**How it showed.** A node loaded eight versions at once beside an idle mate with a steady but slower link. With no fault, 3 to 5 of 80 chunks were read twice in the rack.

**Cause.** A borrower takes a read back after 5 s and twenty times its own, and counts only that version's queue. Each version borrowed a chunk, and the eight shared the lender's link.

**Fix.** A lender reads for one version at a time, and refuses others before it has read anything. Scaling the wait by the version's share of the borrower's fetches would not cover several borrowers.

**Test.** `another_version_is_refused_until_the_last_errand_has_ended`. The simulator's lenders still take any errand.

**Cost.** Versions that load together cannot share a lender.
