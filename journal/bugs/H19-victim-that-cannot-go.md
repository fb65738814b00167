# H19. A victim that could not be evicted was chosen for ever
Status: fixed

**How it showed.** With an immutable folder on the victim, a load waited for ever, even under `--no-wait`, although another version could have gone.

**Found by** the first reviews, of fe1f93d.

**Cause.** The victim's lease file could not be unlinked, which looked like a live lease. The failure was dropped, and the next poll chose the same victim.

**Fix.** An unleased victim leaves the ledger all the same, with a warning. Its removal keeps its space and goes on trying, so another victim is chosen.

**Test.** `crates/cache/src/tests/places.rs::a_victim_that_cannot_be_removed_is_passed_over`, which fails without the fix.

**Cost.** None.

**Review.** A load that needed the stuck victim's room still blocked the queue: [H19a](H19a-stuck-victim-blocks-the-queue.md).
