# D1. A promotion's source is trimmed while it is copied
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** While `--tier accel` copied a version from RAM, another load took all its files there. The rest had to come from storage.

**Cause.** A trim saw only the copy's own claims and leases.

**Fix.** Trims ask [one list of needs](../what-a-node-needs.md), which has what other copies are being filled from.

**Test.** In `crates/cache/src/tests/needs.rs`: `the_source_of_a_promotion_is_not_trimmed`.

**Cost.** The other load waits for the promotion.
