# C502. A sound job under `--release-when-ready` exits with 65
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 did not show it.

**How it showed.** A job ended while its lease was being given up, and a queued load evicted the version. 8 of 12 jobs with 8,192 mutable files were then said to have read a spoilt model.

**Cause.** `run`'s last look went on with its own list of the leases, after another thread had ended one.

**Fix.** A verdict counts only if its lease is still held afterwards. The thread that gives a lease up has looked at its files just before.

**Test.** `a_lease_that_ends_while_it_is_looked_at_fails_nothing_and_hides_no_other`.
