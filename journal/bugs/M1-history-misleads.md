# M1. `history` ranks dead servers fastest, hides the failing node, and counts bytes many times
Status: fixed

**Found by** a separate test of the manual, and one of the fleet's commands, by a model.

**How it showed.** A crashed and a hung engine were listed last. A server that kept failing for two minutes left its restart. Four parts showed 2.5 times what storage had sent.

**Cause.** A record did not say that an answer was awaited. Only the last eight loads were told. Each part counted its version's whole transfer.

**Fix.** `run --ready-url` tells the agent that it waits, and such a server comes before all that serve; a pod's volume does not say so yet. Repeated failures are folded to the first and the latest, of the 128 records that are kept. Each byte counts for one load, and a part counts no more than its size.

**Test.** `python/tests/test_history.py`, and `a_server_that_keeps_failing_still_tells_of_its_first_try` in `crates/agent/src/history/choice.rs`.

**Cost.** None.
