# W8b. Root that reaches into the agent through `/proc` can change a file that is filling unseen
Status: open

**How it showed.** Root cuts such a file through `/proc/AGENT/fd/N` and gives it its size back before the agent's next write. Readers get
zeros until a peer or the scrub meets them. A close by another writer that the kernel merges with the agent's own would be missed too.

**Cause.** The kernel's events do not say who wrote, and the agent is writing too.

**Why it stays.** No accident does this, and root that means to can write to `/proc/AGENT/mem` instead, which no check survives. Writing small
chunks through a mapping too would let the agent watch for this one way, at a cost to every load, and would leave that one.

**Test.** `crates/cache/src/tests/mishaps.rs::so_is_one_that_root_at_once_gives_its_size_back`, which is expected to fail.
