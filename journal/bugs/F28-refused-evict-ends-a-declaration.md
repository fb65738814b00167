# F28. A refused `evict --fleet` ended a pinned declaration
Status: fixed

**Found by** a separate test and an outside checker, both by models.

**How it showed.** `apply` declared a model with `pin = true`. `evict --fleet` exited with 76, "kept: pinned" on every node. No node staged the model again, after a reboot or on joining, until the next `apply`.

**Cause.** An order to evict withdraws every earlier rollout of its version, whatever the nodes answer. That is right for one that a lease holds up, and wrong for one that is "pinned for as long as it is declared".

**Fix.** Only `apply` ends a declaration with a pin. No eviction withdraws it, and a node refuses to evict its version even before the pin is in place, since the version would come back.
Letting the declaration overtake the order was weighed. The operator would then read "a later command overtook it", and not "pinned".

**Test.** In `crates/cli/tests/cluster/registry/declared.rs`: `a_pinned_declaration_outlasts_the_eviction_that_it_refuses` and the next. Both fail without the fix.

**Cost.** A declared version that could not be staged or pinned must leave the file before it can be evicted.
