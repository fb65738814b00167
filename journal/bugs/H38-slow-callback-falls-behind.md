# H38. A slow `on_progress` made a load late, or time out
Status: fixed

**How it showed.** The callback took 1 s. The load was whole after 6 s, and `open(timeout=12)` raised `TimedOut` after 16 s.

**Found by** a separate review of the clients, on real processes.

**Cause.** The agent reports four times a second, and each report was handed to the callback, however old. The Rust client did the same.

**Fix.** Both skip a report if a later reply has come already, unless it begins a stage.

**Test.** `python/tests/test_protocol.py::test_a_callback_that_has_fallen_behind_gets_each_stage_and_the_newest_report`,
`crates/client/src/client.rs::a_callback_that_has_fallen_behind_gets_the_newest_report`, which fail without the fix.

**Cost.** None.

**Review,** by a separate review. With a Python callback of 1 s, a load of 6 s took 6.5 s. The Rust client's change was only read.
