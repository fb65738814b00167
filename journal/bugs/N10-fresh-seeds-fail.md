# N10. Nine of 30,000 fresh simulator seeds fail
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** Two stall for a minute, three stay busy, and four move chunks twice.

**Cause.** Not traced.

**Fix.** None has been built.

**Test.** `breaks_a_promise_for_a_cause_that_is_not_traced`, expected to fail.
