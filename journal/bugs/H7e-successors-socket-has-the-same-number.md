# H7e. An agent that was handing over still removed its successor's socket, on ext4
Status: fixed

**How it showed.** Stop an agent that takes a while to leave, delete `agent.sock.lock`, and start another with tiers of its own. As the first ended, the second lost its socket, 6 times of 6.

**Cause.** [H7d](H7d-first-agent-removes-the-seconds-socket.md) compares inode numbers. The first no longer listened, so the second removed its socket, and was given the same number for its own.

**Fix.** The agent keeps its socket's inode open until it ends.

**Test.** `crates/agent/src/socket/mod.rs::an_agent_that_has_ceased_to_listen_leaves_a_successor_its_socket`, which fails without the fix if the temporary folder is on ext4.

**Cost.** One descriptor.

**Review.** Its test fails without the fix, on ext4. On real agents there, a successor kept its socket 12 times of 12, beside a first agent that was frozen before or after its SIGTERM. In those runs the first socket was gone before the second agent started, so only the test met the reused number.
