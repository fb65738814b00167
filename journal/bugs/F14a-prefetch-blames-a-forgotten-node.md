# F14a. `prefetch` fails for a node that was forgotten while it waited
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** It exited with 1 after a minute, with the whole fleet staged. It came with the change that fails commands for any absent node.

**Cause.** A target that left the list went on counting.

**Fix.** One that was never listed as running stops counting once a sound list lacks it.

**Test.** `a_target_that_is_stopped_or_long_away_counts_and_is_blamed_after_the_wait`.

**Cost.** None.
