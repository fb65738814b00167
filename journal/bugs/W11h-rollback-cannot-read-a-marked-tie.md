# W11h. After a rollback, a running command that had closed its descriptors lost its lease
Status: fixed

**Retired in 0.3.0,** which cannot be rolled back to a build before 0.2.0. A tie has one name again, and the test has gone.

**How it showed.** In the review of [W11f](W11f-daemon-under-run-drops-its-lease.md). The agent was replaced by 0.1.0 under such a command, and `evict` removed its model.

**Cause.** That fix put the mark at the end of the tie's name. An earlier build ignores a name that it cannot read.

**Fix.** The tie has its old name again. The name with the mark is a hard link to it, so both share the keeper's lock.

**Test.** `crates/cli/tests/cluster/local/daemons.rs::a_tie_also_has_the_name_that_earlier_builds_read`, which fails without the fix. Under the real 0.1.0, `evict` now exits with 76, and with 0 after the reader has ended and the agent is upgraded again.

**Cost.** A second name for each tie. Whoever deletes a tie by hand must delete both, as `ls` says.

**Review.** It held. The test fails with the cache as it was before the fix. With only the old name left, a reader kept its lease through a restart, and with only the marked one, so did a daemon.
`evict` worked once each had ended. The real 0.1.0 was not run again.
