# H29. An ignored SIGPIPE was not passed on
Status: fixed

**How it showed.** systemd ignores SIGPIPE for its services. Under `run`, the same server died of it.

**Found by** the first reviews, of fe1f93d.

**Cause.** Rust ignores SIGPIPE before `main`, and puts it back to the default for each command that it starts.

**Fix.** `run` notes its caller's choice before Rust starts, and restores it just before the exec.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::a_sigpipe_that_the_caller_ignores_stays_ignored`, which fails without the fix.

**Cost.** None.

**Review.** Compared the command's blocked and ignored signals with those of a direct start, with none, all and some set, plainly and under `--early`. They were the same.
