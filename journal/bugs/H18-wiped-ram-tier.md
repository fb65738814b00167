# H18. A spread version's space was never given back once the RAM folder had gone
Status: fixed

**How it showed.** Every later load waited for "evicted files that are still open", on a node with no reader.

**Found by** the first reviews, of fe1f93d.

**Cause.** The accelerator's part followed its link to the tier that has the leases, and took a missing tier for a live lease.

**Fix.** A removal that has both parts asks the part with the leases itself.

**Test.** `crates/cache/src/tests/mishaps.rs::a_spread_version_gives_its_space_back_when_the_folder_of_its_leases_has_gone`, which fails
without the fix.

**Cost.** None.

**Review.** Deleted either tier of a spread version, leased or not, with the agent up or down. In all eight cases a version that needed that room then loaded, and nothing leaked.
