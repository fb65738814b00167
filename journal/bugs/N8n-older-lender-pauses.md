# N8n. A denied load fails after its lender, of an earlier build, has paused
Status: fixed

**Found by** a separate test of the last fixes, by a model. The fix of [N8j](N8j-older-supplier-is-called-again.md) brought it back. Builds from before [N8c](N8c-lender-restarts.md)'s fix fail too.

**How it shows.** A node that storage denied was borrowing from a mate that ran 55530738. The mate paused for 10 s, and the load exited with 77 as it woke, against promise 12.
It succeeded with no pause, and in 5 runs of 5 with the build just before N8j's fix.

**Cause,** by reading and by the log's times. The load is due to fail, and waits only for that supplier's answer. An older agent's handshake counts as a no (`lending::can_read`), so the load ends just before the planner would have had that agent lend again.

**Fix.** An older agent that takes over a second to answer is given five more to lend again. The test then passed 10 times in 10, where it had failed as often.

**Test.** `test_a_denied_load_waits_for_a_paused_lender_of_the_release`. It needs the release, so only `scripts/test-upgrade 55530738` runs it. No separate test has tried this fix.
