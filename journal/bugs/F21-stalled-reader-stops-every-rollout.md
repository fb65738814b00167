# F21. One stalled reader stops every rollout on its node
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** While a `run` waited for a file that was down, no other version was staged, not even one that was in memory.

**Cause.** A prefetch stood aside for any reader's load, whether or not that was moving.

**Fix.** A load counts only for 20 s after it last gained something (`loads/rivals.rs`). A prefetch with nothing to fetch waits for nobody.

**Test.** `test_a_reader_that_storage_has_stalled_stops_no_rollout`.

**Cost.** A reader that recovers shares the link until its first chunk has come.
