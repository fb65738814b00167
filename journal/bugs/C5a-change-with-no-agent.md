# C5a. With no agent, a change that keeps the time passes
Status: open

**Found by** a separate test of one node, by a model.

**How it showed.** With the agent dead or frozen, a reader of files that are not immutable exits with 0 after `cp -p` over one.

**Cause.** Only times are left to go by.

**Fix.** None yet. The reader would have to hash the version.

**Test.** `crates/cli/tests/cluster/local/last_look.rs::it_does_with_no_agent_too`, expected to fail.

**Cost.** None.
