# S2a. No warning of a secret that another user owns, or that the group of an open socket can read
Status: fixed

**How it showed.** With `--socket-mode 666` an agent said nothing of a secret that the socket's group could read. Nor did it of one that belonged to a server's user.
**Cause.** The group was looked at only if the mode named it, and the owner never.
**Fix.** The group counts whenever others may load, and so does any owner but root and the agent's user.
**Test.** `crates/cli/tests/cluster/local/setup.rs::an_agent_whose_socket_is_open_to_all_warns_of_a_secret_for_its_group_or_another_user`, which fails without the fix.
**Cost.** A root agent also warns of a secret that belongs to its operator.
**Review.** A real agent was tried with five mixes of owner, group and modes, and with the chart's, and warned of just the two that are open.
