# D40: a restart forgets a load's debt
Status: fixed

An early load may write only what its victim has freed. An agent that restarted meanwhile filled the whole version at once: 80 MiB under a cap of 42.

**Fix.** `Ledger::resume_debts` derives the debt at start, from what unfinished removals keep above a cap. Storing it was the other option, but a stored debt is stale after every unlink.
Where leases keep a tier above a lowered cap, no debt is taken, since it would never be paid and the reader would wait for ever.

**Test.** `an_early_load_that_is_taken_up_beside_its_victim_is_in_debt_again`.
