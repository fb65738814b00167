# H4. Readers of a cached version waited ever longer for a load that could not get in
Status: fixed

**How it showed.** A server held one version, and a load of another queued behind it. New readers of the first waited 1, 2, 4 … 128 s.

**Found by** the first reviews, of fe1f93d.

**Cause.** Drains doubled without limit, whether or not the leases in the way ever ended.

**Fix.** `queue/drain.rs` notes the leases in the load's way. A drain begins only once the load would fit beside those of them that are left,
and never holds back readers of a version that has one. It lasts as long as the noted leases took to end, within 2 to 16 times the last drain.

**Test.** `testing/sim/tests/sim/leases.rs`: `a_restarting_worker_does_not_wait_for_a_load_that_waits_for_its_server`, which used to allow waits of 1 and 2 s and now allows none,
`nor_do_readers_of_another_version_in_its_way` and `a_lasting_lease_that_a_load_can_fit_beside_…`. All three fail without the fix.

**Cost.** A blocked load lists the node's leases once a second. Where leases do overlap for ever, the first drain may last 16 s, where it lasted 1 s.

**Review.** A slow load in the way still caused growing drains: [H4a](H4a-drains-behind-a-slow-load.md). The changed test is stricter, and a new one keeps the case of a pin from passing idly.
