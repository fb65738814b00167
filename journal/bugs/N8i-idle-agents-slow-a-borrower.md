# N8i. Under a cap, idle agents slowed a denied load to a crawl
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** With ten idle agents and an unused cap of 4 MB/s, a denied part got a chunk every 7.2 s. It would have taken 240 s, where it had taken 79.

**Cause.** [N8f](N8f-borrowers-pass-the-cap.md)'s fix divided a fifth of the cap among all agents, whether they borrowed or not.

**Fix.** It is divided among eight at most. The load now takes 96 s.

**Test.** `testing/sim/tests/sim/parts.rs::idle_agents_leave_a_denied_part_a_fortieth_of_the_cap`: 55 s, and 125 without the fix.

**Cost.** More than eight such borrowers add more than a fifth to the cap ([P7d](P7d-first-chunks-beyond-the-cap.md)).
