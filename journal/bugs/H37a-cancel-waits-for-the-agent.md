# H37a. The Rust client's `CancelOnDrop` did nothing while the agent was silent
Status: fixed

**How it showed.** The agent was frozen. A load whose guard had been dropped went on until its timeout.

**Found by** a separate review of the clients, on real processes.

**Cause.** The guard was looked at only after a reply.

**Fix.** It is also looked at five times a second while the agent is silent.

**Test.** `crates/client/src/client.rs::a_load_is_cancelled_though_the_agent_is_silent`, which fails without the fix.

**Cost.** A client that waits wakes that often. One that is still connecting, behind a full backlog, does not.

**Review,** by a separate review. Dropped the guard of a Rust load while the agent was frozen. It was cancelled at once, in both of two runs.

**What it left.** A load that is still connecting was [H37c](H37c-cancel-waits-to-connect.md), which is fixed.
