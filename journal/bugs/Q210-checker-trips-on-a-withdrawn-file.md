# Q210. The checker dies when it corrupts a file that the agent has just withdrawn
Status: fixed

**Found by** CI on a busy machine.

**How it showed.** `seed-1-ranges` did not run to its end: the fault `corrupt` got ELOOP.

**Cause.** It lists a node's files, and then changes each. The agent noticed the first changes, and replaced a listed file with a link to itself, [as it should](../noticing-writes.md). The fault expected only ENOENT.

**Fix.** `corrupt` and the stretch `spoilt` pass over both errors, with the helper that `combinations` already used. No verdict changes.

**Test.** The checker's own stretches. The race was not provoked again.

**Cost.** None.
