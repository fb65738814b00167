# S308. One declared tag cost 143 idle racks 450 requests a second
Status: fixed

**How it showed.** In storage's log, on an idle fleet of 1,000.
**Found by.** A model, on real processes.
**Cause.** Three agents of every domain read every declared tag every 7 s, though the record carries a move to all.
**Fix.** From 20 domains on, that holds only in the eight oldest of each site. Of the rest, one in four has a reader in each round. By arithmetic, 143 racks then have 58 readers, where they had 429. It was not measured again.
**Test.** `a_large_fleets_later_domains_seldom_do` in `crates/agent/src/rollout/declared.rs`.
**Cost.** If none of the eight oldest of 20 domains can read the store, one move in twenty is followed a round late. Fewer nodes report a store that cannot follow the tag.
