# D4e. A load still waits for a flag, after an `evict` that failed
Status: fixed

**Found by** [D4b](D4b-load-waits-for-a-flag.md)'s first reproduction, after its fix.

**How it showed.** The gate was turned off under a reader. `evict` then failed, rightly, and the next version queued until its timeout.

**Cause.** `evict` turns the copy into a removal that is stuck. Admission refused for an immutable copy, but waited for a stuck removal.
It also waited if the immutable copy was of the load's own version, and held another part.

**Fix.** A removal that fails looks for the flag, so the next agent knows too. The room of all three kinds counts as lost, and a load that needs it is refused, with the remedy.

The first script still failed after that. Its agent keeps `--gate-socket`, and a service that is masked looks like one that is restarting. So a reader now waits 30 s for it, and is then refused in the same way.

**Test.** In `crates/cli/tests/cluster/local/gate_service.rs`: `so_is_one_after_an_evict_of_that_version_has_failed`, `a_part_that_only_unremovable_files_of_its_own_version_keep_out_is_refused`
and `a_reader_is_refused_in_the_end_if_the_service_stays_away`.

**Cost.** A reader that needs such room fails if the service is down for over 30 s, where it waited. A rollout still waits.
