# D3. An older rollout of a part evicts a newer one
Status: fixed

**Found by** a separate check of a record of requests, by a model.

**How it showed.** After a restart, a part for the accelerator evicted the whole, spread version of a later rollout.

**Cause.** All copies of a prefetch's own version had that prefetch's rank.

**Fix.** Each rollout is in [one list of needs](../what-a-node-needs.md) with its own rank, whatever its version.

**Test.** In `crates/cache/src/tests/needs.rs`: `an_older_rollout_of_a_part_spares_a_newer_one_of_the_same_version`.

**Cost.** Where the sums say that both fit and the files do not, the older rollout waits, naming the newer, and does not fail.
