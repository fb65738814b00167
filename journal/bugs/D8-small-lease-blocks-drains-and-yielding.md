# D8. A small lease stops every drain, and keeps a prefetch from yielding
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** With one small file leased, a queued load starved for 150 s behind leases of 4 s on the large one, and a reader waited for a stalled prefetch of the rest.

**Cause.** Lasting leases and holds were counted by whole copies.

**Fix.** Both go by the parts in [one list of needs](../what-a-node-needs.md). A drain's review counts on trims, and a prefetch yields beside a lease or a pin.

**Test.** In `crates/cache/src/tests/needs.rs`: `a_lasting_lease_on_one_file_stops_no_drain_of_the_others` and `a_prefetch_yields_to_a_reader_though_its_version_has_a_lease_or_a_pin`.

**Cost.** The first blocked load looks at each lease a few more times in a poll. That was not measured.
