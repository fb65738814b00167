# R4. The fleet's census missed a chunk that was passing between domains
Status: fixed

**How it showed.** `relayed` 3000044: two racks evicted a version while a third was fetching it.
**Found by** the first reviews, of fe1f93d.
**Cause.** A domain reported the loss only of chunks that the fleet knew it to have, and no census was held of a lost chunk that
was also granted.
**Fix.** Every loss is reported, and followed by a census. By reading, the same race is left if the fleet's planner changes at
that moment. No seed has shown it.
**Test.** `testing/sim/tests/sim/seeds.rs::seeds_that_once_read_a_chunk_twice_pass`, whose seeds fail without the fix.
**Cost.** More censuses.

**Review.** Only read, and its tests were run.

**What it left.** A planner that changes has mostly failed, and promise 5 then allows a second read. The rest is [a lead](README.md#what-is-left-to-do).
