# H3a. 2,400 logins at once crashed etcd
Status: fixed

**How it showed.** etcd 3.4.23 had two cores. After 73 s no agent had joined, and it panicked in `sendReadIndex`.
**Cause.** It hashes all passwords at once, which starved its own work until a read timed out. That release then uses a logger that it has
not set.
**Fix.** An agent adds a login only once a cheap read is answered within 0.5 s, or after 2 to 4 minutes of trying. In one run, 2,400 agents
joined in 135 s, and were back 150 s after a restart of etcd. They were registry clients in one process, and all began in the same
instant.
**Test.** `crates/cli/tests/cluster/registry/logins.rs::no_login_is_added_to_those_of_an_etcd_that_answers_late`, which fails without the
fix.
**Cost.** One more round trip for each login. An agent whose round trip to etcd is over 0.5 s takes up to 4 minutes to log in.

**Review.** 150 real agents with logins came back after a restart of an etcd that had one core, and it did not crash. The run of 2,400 was not repeated.
