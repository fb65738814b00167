# H31a. A tier behind a link to a missing folder that was not UTF-8 still hung every `run`
Status: fixed

**How it showed.** The agent started, and `run` waited for it until its timeout.

**Cause.** [H31](H31-tier-path-not-utf8.md) followed only links that led somewhere. The agent makes what is missing.

**Fix.** It checks the folder that it has made.

**Test.** The third case of `crates/cli/tests/cluster/local/oddities.rs::a_memory_tier_that_readers_could_not_be_told_of_is_refused`, which fails without the fix.

**Cost.** None.

**Review.** Found and fixed in the review of H31. A separate review tried a chain of links, a folder below the link and the accelerator's tier, which were refused, as was a loop.
A sound dangling link, a umask of 077 and a disk tier that is not UTF-8 all served.
