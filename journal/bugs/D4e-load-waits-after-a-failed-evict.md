# D4e. A load still waits for a flag, after an `evict` that failed
Status: open

**Found by** [D4b](D4b-load-waits-for-a-flag.md)'s first reproduction, after its fix.

**How it showed.** The gate was turned off under a reader. `evict` then failed, rightly, and the next version queued until its timeout.

**Cause.** By reading: `evict` turns the copy into a removal that is stuck. Admission refuses for an immutable copy, but waits for a stuck removal.

**Tried.** Only D4b's fix.

**Test.** `so_is_one_after_an_evict_of_that_version_has_failed` in `crates/cli/tests/cluster/local/gate_service.rs`, which is expected to fail.
