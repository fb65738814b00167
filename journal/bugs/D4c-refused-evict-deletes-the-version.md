# D4c. `evict` refused an idle version, and deleted it all the same
Status: fixed

**Found by** a separate test of the core, by a model. The outside checker had reported it as a refusal with nothing in the way.

**How it showed.** While a later step of training loaded through its difference, `evict` of a step exited with 76. It came with the fix of D4.

**Cause.** `evict` took the version, and then met the claim on its difference.

**Fix.** A difference that is in use goes once its load has done with it, and `evict` succeeds. If the agent restarts first, it stays as evictable cache.

**Test.** `evict_succeeds_beside_a_load_that_uses_the_difference_and_that_goes_afterwards`.

**Cost.** None.
