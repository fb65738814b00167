# L8e. A rollout on hold came back after the one that had replaced it was itself replaced
Status: fixed

**How it showed.** Three rollouts followed each other before any target staged one, with lifetimes of 1, 24 and 2 hours. The third was spoilt, and the first returned,
though the second had been sound. No release had this.
**Cause.** By [L8d](L8d-replaced-rollout-returns.md), the third ended the second at once, but kept the first on hold.
**Fix.** What a rollout holds ends with it, as with `--cancel`, unless that one has been found spoilt.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_rollout_on_hold_ends_with_the_one_that_holds_it`, which fails without the fix.
**Cost.** None.

**Review.** Found and fixed in the review of L8d, and the case was run again on real agents. Nobody else has tried it.
