# F1. A lost answer brings a replaced rollout back
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** etcd recorded a rollout, and its answer was lost. An operator replaced it. The first agent then wrote it again, which evicted the good version.

**Cause.** A start knew its own write only while that was still there. A repeated cancellation ended whatever it found.

**Fix.** A start that was sent twice is never planned again. A cancellation ends only what was there at its turn.

**Test.** `neither_a_start_nor_a_cancellation_undoes_a_later_start`.

**Cost.** A start fails if it meets both a silent member and another change.
