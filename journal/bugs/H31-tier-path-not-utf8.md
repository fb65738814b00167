# H31. A tier's path that was not UTF-8 hung every `run`
Status: fixed

**How it showed.** Every `run` waited for an agent that was there.

**Found by** the first reviews, of fe1f93d.

**Cause.** The agent could not write the path as JSON, and dropped the connection, which a client takes for a restart.

**Fix.** The agent refuses such a memory tier at its start, behind a link or a relative path too.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::a_memory_tier_that_readers_could_not_be_told_of_is_refused`, which fails without the
fix.

**Cost.** None.

**Review.** Tried links, a relative path, `..`, each tier, the state folder and the socket. A link to a missing folder still hung:
[H31a](H31a-link-to-a-missing-folder.md). With such a socket, `run --early` fails at once, and says why.
