# W11j. `--no-wait` gave 75 for readers that had ended
Status: fixed

**How it showed.** In the review of [W11f](W11f-daemon-under-run-drops-its-lease.md). The agent restarted with another `--ram-dir` under eight readers of a version in both tiers. They ended, and a load that now fitted was refused.

**Cause.** Before a decision, only the ties of listed replicas were searched for, and not those that hold up a removal. The others were found one at a time, each by a later search.

**Fix.** The look before a search is the one that decisions use, and it goes past the ties that are in doubt.

**Test.** `crates/cli/tests/cluster/local/daemons.rs::leases_in_a_tier_that_the_agent_has_left_end_with_their_readers`, which fails without the fix.

**Cost.** None.

**Review.** It held. The test fails with the cache as it was before the fix. With four ended readers and one living daemon in the former tier, `--no-wait` gave 75, and 0 straight after the daemon was killed.
