# T6c. An agent that came back under another name, and could not register, was missed in silence
Status: fixed

**How it showed.** It kept its address, and remembered no peer. `evict --fleet` exited with 0, and it kept the version.
**Cause.** The asked agent called the old name's address, and took an answer under another name for nobody's.
**Fix.** Such an answer, from one that etcd does not list, puts the list in doubt, by name. That agent is not commanded, since it may be of another fleet.
**Test.** `crates/cli/tests/cluster/registry/lost_members/unregistered.rs::an_agent_that_is_restarted_under_another_name_and_cannot_register_is_missed_aloud`, which fails without the fix.
**Cost.** If an address passes to an agent of another fleet that has the same secret, fleet commands fail until the old name's key under `/chainload/roster/` is deleted.

**Review.** A separate review put a real agent with another name and no etcd at a stopped member's address. `evict --fleet` exited with 1 and named it. Once it was killed, the next exited with 0 and struck the old name off.
The test fails with the fix undone. The way out that the cost names was in no document, and now is.
