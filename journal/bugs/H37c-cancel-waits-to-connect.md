# H37c. `CancelOnDrop` did nothing while a load was connecting or sending
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. [H37a](H37a-cancel-waits-for-the-agent.md) admitted the first case.

**How it showed.** Behind a frozen agent's full backlog, or with a request longer than the socket's buffer, a cancelled load went on until its timeout.

**Cause.** `connect` and `write` each waited once, for all the time that was left.

**Fix.** Both wait in steps of 200 ms, and look at the guard between them (`in_steps` in `crates/client/src/connection.rs`).

**Test.** `and_though_its_backlog_is_full_or_it_has_not_read_a_long_request` in `crates/client/src/client.rs`.

**Cost.** A client behind a full backlog loses its place in that line five times a second.
