# D23. `ls` added up two copies in one tier
Status: fixed

**Found by** an outside checker of the promises.

**How it showed.** `ls` showed 2.2 MB in a tier, on a node that had been asked for 2.0.

**Cause.** A tier's bytes were the sum over the version's copies, which may share chunks. A rollout to the accelerator is judged by the same number,
so two parts there, beside a whole copy in RAM, could pass for staged. That was found by reading.

**Fix.** A chunk counts once. A tier shows all of a version only if one copy has all of it there, which was already the disk's rule.

**Test.** `a_tier_shows_a_chunk_once_and_all_of_a_version_only_if_one_copy_has_it`.

**Cost.** None.
