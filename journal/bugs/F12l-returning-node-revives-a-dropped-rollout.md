# F12l. A node that returns revives an ended rollout, though etcd lost nothing
Status: fixed

**Found by** a separate test of the fix of F12j, by a model.

**How it showed.** A node was away while a rollout ended and 256 others passed. That rollout's starter had been fast, or the last starter slow. It came with the fix of F12j.

**Cause.** Entries were dropped from the log by their place, but counted as dropped only if their date was also before that of the last agent to drop any.

**Fix.** One test decides both, and its two limits only grow. Up to 256 entries that are dated in the future stay in the log.

**Test.** `a_long_absent_agent_revives_nothing_whichever_clocks_were_wrong`.

**Cost.** Wrong clocks can double the log.
