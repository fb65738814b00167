# H27. A late compile cache turned SIGTERM into SIGKILL
Status: fixed

**How it showed.** SIGTERM killed `run` itself, and so the server got SIGKILL.

**Found by** the first reviews, of fe1f93d.

**Cause.** The supervisor blocks signals in its own thread. The compile cache's thread was older, and took them.

**Fix.** That thread starts with every signal blocked.

**Test.** `crates/cli/tests/cluster/local/signals.rs::a_late_compile_cache_takes_no_signal_from_the_command`, which fails without the fix.

**Cost.** None.

**Review.** Twenty commands signalled `run` as a late compile cache was given up, and each got its signal. With such a cache, the command's blocked and ignored signals were its caller's.
