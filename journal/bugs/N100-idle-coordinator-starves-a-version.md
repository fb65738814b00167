# N100. A coordinator that was once idle gives a new version no reader
Status: fixed

**Found by** a separate test of 0.4.0, whose agents had a past.

**How it showed.** With more versions than twice `--storage-readers`, a further one should have a turn after 8 s. After 80 s of idleness it had no byte in 70 s.
A version that storage had stopped serving also kept its readers, and left a sound one a single reader for 20 s at a time.

**Cause.** The schedule had two clocks. Demands were dated by the agent's, and reviews by that of the index's lines, which stands still while the agent is idle or paused. So a newcomer's dates lay in the future by all the time that the agent had ever been idle.

**Fix.** Both go by the lines' clock. The agent's would have served too, but a pause of the coordinator would then count as every version's stall.

**Test.** `index::tests::a_version_waits_no_longer_for_a_coordinator_that_was_once_idle`. Without the fix it waited 88 s, against 8.

**Cost.** None.
