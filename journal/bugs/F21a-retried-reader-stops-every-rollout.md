# F21a. A stalled reader that is retried stops every rollout on its node
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** One file gave 503, and a supervisor repeated its `run` every 15 s. A rollout of another version, which needs 5 s, had not ended after 150 s.

**Cause.** The fix of [F21](F21-stalled-reader-stops-every-rollout.md) took any change in the sum of what a version's loads hold for a gain, and forgot the version between two loads.

**Fix.** A gain is a version's first fill, or one fill that holds more than at the last look. The time waited without one adds up over all of its readers, until there has been none for 20 s. The rollout now takes 26 s, whether or not the readers overlap.
To go by the most that a version has ever held was dropped on paper: a prefetch would not yield to a reader that fetches an evicted version again.

**Test.** `test_a_stalled_reader_that_is_retried_stops_no_rollout`.

**Cost.** The reader that follows a stalled one shares the link until its first chunk has come.
