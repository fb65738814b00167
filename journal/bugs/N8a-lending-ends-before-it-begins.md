# N8a. In a large fleet, a denied load fails beside idle nodes that can read
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Storage denied all but two idle nodes. With 18 domains or more, a load exited with 65 after 12 to 15 s, once agents had seen three versions in a row.

**Cause.** A domain must know that it lends before a plan names its lenders. A large fleet with many versions plans less often. Between the domain's answer and the next plan, `Lending::poll` saw
that nobody was borrowing, and told it to stop. That went round until the inquiry gave up.

**Fix.** Lending does not end while a plan is due.

**Wrong guess.** Too many lenders for their turns, or slow recruiting. Without the earlier versions, all of 96 simulated orders loaded within 3.5 s.

**Test.** `a_large_fleet_finds_the_two_idle_nodes_that_can_read_a_version_between_them`. Both loads failed in all 96 orders before, and in none now.
