# H7c. A second agent that was refused took the first one's socket with it, if the lock file had been deleted
Status: fixed

**How it showed.** Delete `agent.sock.lock`, and start the agent again beside itself. The second was refused for its tier, but every client of the first then got 69. So it was at fe1f93d.

**Cause.** An agent removed the socket as soon as it had the lock, and again as it ended.

**Fix.** A socket at which somebody listens stays until the new one is renamed over it. An agent removes only a socket of its own.

**Test.** `crates/cli/tests/cluster/agent.rs::a_second_agent_leaves_the_first_its_socket_even_if_the_lock_file_was_deleted`, which fails without the fix.

**Cost.** None. A second agent with tiers of its own still takes that socket over.

**Review.** Three agents at once were started beside a live one, twice, with the lock file deleted. All were refused, and the first kept its socket. But one that had been replaced removed its successor's as it ended: [H7d](H7d-first-agent-removes-the-seconds-socket.md).

**What it left.** It takes the agent's own user or root, who deletes the lock and gives a second agent the same socket. Promise 57 is about other users.
