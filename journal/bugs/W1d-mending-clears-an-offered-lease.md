# W1d. Looking for what to mend could delete a lease that was being offered, and so fail a load
Status: fixed

**How it showed.** Found by reading. With one thread offering leases and another looking, an offer's file was gone within some thousands of tries. Its reader would have
failed to open it.

**Cause.** A look at leases clears away those that are not locked, so it needs the ledger's lock. The fixes to [W1a](W1a-leased-version-loses-a-file.md) and
[W6](W6-write-while-agent-is-down.md) looked without it.

**Fix.** Both take it.

**Test.** `crates/cache/src/tests/leases.rs::looking_for_what_to_mend_does_not_clear_away_a_lease_that_is_being_offered`, which failed two runs in three without the fix,
at a quarter of its present length. The look at start has no test of its own.

**Cost.** None.

**Review.** 161 loads ran four at a time beside some 60 losses in two leased copies. None lost its offer. Four passed a timeout of 10 s while the writes went on.

**Second review.** The test failed with the look moved out of the lock. The look at start was only read. The Python stress of [W1c](W1c-mended-as-a-seal-ends.md) met no lease that could not be opened.
