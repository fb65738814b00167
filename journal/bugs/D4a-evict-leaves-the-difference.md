# D4a. `evict` leaves a version's difference
Status: fixed

**Found by** a separate test of the known issues, by a model.

**How it showed.** After `evict` had succeeded, the difference stayed for a minute. Beside its base, that is the whole withdrawn model.

**Cause.** A difference is a hidden version with a digest of its own.

**Fix.** `evict` removes the differences that lead to the version too, and fails while a load uses one.

**Test.** In `crates/cache/src/tests/needs.rs`: `evict_takes_the_versions_difference_too`.

**Cost.** None.
