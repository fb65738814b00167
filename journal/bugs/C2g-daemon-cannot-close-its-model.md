# C2g. A Python daemon's `close` does not end its lease
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** A server opened a model, forked and exited. The fork moved on to other versions and closed each old one, but with room for two the third queued until its timeout.

**Cause.** The fix of [C2](C2-live-server-loses-its-lease.md) bred it: the opener's keeper stays for every descendant, and a fork has no line to it.

**Fix.** A fork that closes the model holds an empty `memfd` that names the lease. The keeper stays neither for it nor for what it has started.

**Test.** `test_a_daemon_ends_the_lease_by_closing_the_model_that_it_has_inherited`.

**Cost.** One descriptor for each inherited model that a fork has closed. The lease ends up to a second after that `close`.
