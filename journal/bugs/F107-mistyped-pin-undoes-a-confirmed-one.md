# F107. A mistyped `pin --fleet` undoes a confirmed one
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** It exited with 66, and absent and new nodes then never pinned.

**Cause.** The check went by digest, the order replaced the good one, and nodes went by name.

**Fix.** The check asks for the name too. A recorded pin goes by its digest, and replaces no other.

**Test.** `a_missed_pin_comes_before_the_evictions_and_rollouts_that_it_held_off`.
