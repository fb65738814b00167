# D10. A reader of ranges fills a tier, or fails others' loads
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** Mapping a range's descriptor with `MAP_POPULATE` passes the cap. Opening a copy's `opening/` in a loop fails another user's cached load.

**Cause.** A read fault on a tmpfs fills a hole, and the ledger counts only chunks. Any reader could open `opening/`, whose watch hears each
`open`, so the kernel's queue overflowed and every file fell into doubt.

**Fix.** Each second the agent empties the holes of a file whose blocks have changed (`crates/cache/src/tiers/holes.rs`). `opening/` is private.
The kernel cannot forbid reading a hole, so a tier can still pass its cap for that second, or for as long as a reader keeps reading holes.

**Since 0.4.0** [ranges are copies](../immutable-from-the-first-reader.md), so the emptying of holes and its test have gone. `test_a_client_of_the_socket_gets_its_ranges_and_no_hole` and `a_later_change_does_not_reach_a_reader_of_ranges` stand in their place.

**Cost.** One `stat` a second for each file that is held only in part. A file whose holes were filled is hashed again.

**Still open:** [D10b](D10b-reader-of-holes-passes-the-cap.md).
