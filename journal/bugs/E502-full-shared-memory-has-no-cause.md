# E502. With `/dev/shm` full to the last byte, `run` fails with no cause
Status: fixed

**Found by** a separate test of an earlier fix, by a model.

**How it showed.** `run --job` said only "its agent cannot start:", though the user's idle agent held 20 MB there.

**Cause.** Idle agents gave way only once a load had failed. This agent could not even write its pid, or its log.

**Fix.** They also give way before an agent starts with under 1 MiB free. If it still cannot start, and has no log, `run` names a full `/dev/shm` as the likely cause.

**Test.** `test_so_it_does_when_no_byte_is_free_and_else_the_job_says_why_it_fails`.
