# P25. Versions that storage does not serve keep their share of the cap
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** One rack loaded versions whose files hung, and a node of another loaded a sound one. With `--max-storage-rate`, its 6 s became 31 s beside one such version, and 105 s beside six.
With no cap, 2.6 s became 13.4 s beside six.

**Cause.** The schedule dealt readers and rate by demand alone.

**Fix.** A version that has had its turn for 5 s and read nothing goes last, so it keeps one reader and any that nobody else can use. The half of the cap that follows readers moves with them.

**Still open.** The other half is shared equally. Under a low cap a sound version also goes long without a chunk, so taking its rate away could starve it, and dealing that rate twice would pass the cap.

**Test.** In `crates/schedule/tests/budget.rs`, `versions_that_read_nothing_leave_the_readers_to_one_that_can` fails without the fix. `..._the_cap_to_one_that_can` is expected to fail.

## Fixed

There are no shares of the cap any more. A version draws from [one bucket](../one-bucket.md) only to grant, and a stalled one goes last. The test now counts what is paid, and passes.
