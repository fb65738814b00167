# D7. A load waits for ever for room that only its own version holds
Status: fixed

**Found by** a separate check of a record of requests, and a test of the known issues, by a model.

**How it showed.** A load queued, "held by" itself: behind a pinned part, behind idle files beside a small lease, and behind its own reader's other part.

**Cause.** A trim spared all that the load wanted, even where the copy could never be widened. Only leases on less than the load asked for counted as its own, and no pin did.

**Fix.** Such idle files are trimmed as a last resort. A load that cannot fit beside its own pin, or its reader's leases, is refused, and told what to release. The rest is [D7a](D7a-reader-waits-for-its-own-lease.md).

**Test.** In `crates/cache/src/tests/needs.rs`: `a_load_that_only_its_own_pin_or_lease_keeps_out_is_refused`, `a_load_that_its_readers_leases_keep_out_only_together_is_refused` and `idle_files_beside_a_lease_make_way_for_a_wider_part_that_has_them_too`.

**Cost.** The trimmed files come again, from disk or the network. A refused load must be repeated after `unpin`, where it used to go on.
