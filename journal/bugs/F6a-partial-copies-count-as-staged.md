# F6a. Two partial copies count as a version staged in the accelerator
Status: fixed

**Found by** reading, by a model.

**How it showed.** Only in a unit test. Nobody has brought it about on real agents.

**Cause.** The bytes that a version has in a tier are summed over its copies.

**Fix.** One copy must hold it all there.

**Test.** `two_partial_copies_in_the_accelerator_are_no_staged_version`.

**Cost.** None.
