# S16. A reload took a certificate that cut its agent off, and nothing warned of an expiry
Status: fixed

**How it showed.** After a renewal without the name `chainload`, or without server use, the agent logged "reloaded" and no peer
could call it. It also started on an expired certificate.
**Found by** the first reviews, of fe1f93d.
**Cause.** The certificate was checked only as a client's, and only on reload.
**Fix.** It is checked as a client's and as a server's whenever it is read. The same check, dated 14 days ahead, gives an hourly
warning and a finding in `doctor`.
**Test.**
`crates/wire/tests/wire/certificates.rs::a_certificate_that_cannot_work_is_refused_at_start_and_on_reload_and_the_old_one_stays`,
which fails without the fix.
**Cost.** An agent with such a certificate no longer starts, where it used to work alone. So does one whose clock is before its
certificate's start.
**Review.** 20 kinds of certificate and key were given to a real agent, at its start and on a reload. Each worked or was refused, but for [S16a](S16a-chain-too-long.md). The changed test of a foreign listener is as strict.
