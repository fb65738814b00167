# T6a. A `status` during a restart struck the agent off the roster
Status: fixed

**How it showed.** An agent was stopped, someone ran `status`, and the agent came back unable to reach etcd. `evict --fleet` exited with 0,
and it kept the version.
**Cause.** A stopped agent gave up its 10 minute mark, so the first silence struck it off.
**Fix.** It keeps the mark, which now says `stopped`. It counts if it answers, and cannot be struck off until the mark runs out. A full etcd
refuses that write, and the mark is then given up as before.
**Test.** `crates/cli/tests/cluster/registry/lost_members/unregistered.rs::an_agent_that_is_restarted_and_cannot_register_is_still_commanded`, which
fails without the fix.
**Cost.** For 10 minutes after a machine was stopped and switched off, each fleet command waits 3 s for it, where only the first did.

**Review.** The two changed tests were read, and are as strict. One adds three `status` calls before the same checks. The other still demands success at once after a stop, and an emptied roster, the latter only once the mark has run out, as the fix requires.
A second review restarted a real agent without etcd or its memory, with six listings meanwhile. After SIGTERM and SIGKILL it was commanded. At another address it was not, which is T6b,
and under another name neither: [T6c](T6c-renamed-agent-is-passed-over.md).
