# F509. A node that is paused just after its first load keeps the copy against a later eviction
Status: fixed

**Found by** an older bug's script, which no longer reached its verdict.

**Cause.** An agent that was not yet registered looked again only after 250 ms, and a load did not wake it. So a load just after the start ended before the record had been read, and keeping won.

**Wrong guess.** [F504](F504-every-blank-node-writes-the-first-record.md)'s fix was suspected. On a crowded machine the build before it failed 7 runs of 8 too. A second's rest before the load cured it.

**Fix.** A load wakes that wait. The script failed 6 runs of 6, and now passes 12 of 12.

**No test in the suite shows it.** A load that ends before the registry has answered still counts as out of touch, so such a test would fail now and then.
A separate test met that in 3 rounds of 4, where `run` was already waiting as the agent started.
