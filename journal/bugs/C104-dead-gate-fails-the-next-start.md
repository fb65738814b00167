# C104. A dead gate fails the next early start
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** `chainload gate` was killed with its mounts, and was not back yet. The next `run --early` exited with 1.

**Cause.** A mount that could not be cleared away counted as an error of the tier.

**Fix.** The reader is shown that the gate is dead, says so, and waits for the whole version.

**Test.** `a_dead_gate_that_nobody_can_clear_away_makes_the_next_reader_wait_for_the_whole_version`.

**Cost.** None.
