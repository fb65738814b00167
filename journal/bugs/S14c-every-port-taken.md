# S14c. Another user could still stop a restart by taking ports
Status: fixed

**How it showed.** A user took the agent's port and all 28,000 ephemeral ones, and the agent exited. It also did if that user took only its port, while root listened on that port for IPv6 alone.
**Cause.** The agent needed a port to start. And it took any listener on `[::]` to cover IPv4, which `/proc/net/tcp6` does not show.
**Fix.** With no port to be had, it serves its own readers, and listens once its port is free. Only a listener of the same family counts as the operator's mistake.
**Test.** `crates/cli/tests/cluster/local/users.rs::another_user_cannot_stop_the_restart_by_taking_every_port` and
`another_user_cannot_stop_the_restart_beside_a_listener_of_roots_for_ipv6_only`, which fail without the fix.
**Cost.** A real clash with root's listener of the other family is now a warning, and another port. While it waits, the agent advertises a port that another user has, as a dead agent does; the handshake guards that.
**Review.** Both tests fail without the fix. A real agent started and served a load while another user had both of its ports and every ephemeral one, listening or only bound. It took both ports once they were free.
