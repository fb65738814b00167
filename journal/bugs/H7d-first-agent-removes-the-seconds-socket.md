# H7d. An agent that ended removed the socket of another that had taken its place
Status: fixed

**How it showed.** Delete `agent.sock.lock`, start a second agent with tiers of its own, and stop the first. The second ran on, but every client got 69.

**Cause.** [H7c](H7c-second-agent-takes-the-socket.md) took whatever was at the path for an agent's own, once that had listened.

**Fix.** It must be the same inode.

**Test.** `crates/cli/tests/cluster/agent.rs::nor_does_the_first_remove_the_socket_of_a_second_that_has_taken_its_place`, which fails without the fix.

**Cost.** None.

**Review.** The test failed with the fix taken out. On ext4 a successor got the very same inode number, and lost its socket: [H7e](H7e-successors-socket-has-the-same-number.md).
