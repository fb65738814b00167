# T6d. Anyone who reached an `--insecure` agent could write to etcd
Status: fixed

**How it showed.** An agent with no secret and no way to etcd had a made-up name put on the roster, under no lease. Enough of those would fill etcd. No release had this.
**Cause.** The enrolment of [T6b](T6b-agent-unknown-to-etcd.md) did not ask whether callers had proved anything, as commands do.
**Fix.** Such an agent enrols nobody.
**Test.** `crates/cli/tests/cluster/registry/lost_members/unregistered.rs::an_agent_that_lets_anyone_in_enrols_nobody`, which fails without the fix.
**Cost.** In an `--insecure` fleet, all of T6b is open.

**Review.** A separate review had a stranger with no secret, and one with another secret, ask an `--insecure` agent and one with a secret. None was enrolled in 25 s, and one with the right secret was.
TLS was only read. The test fails with the fix undone.
