# D305. Servers with many versions and `--on-change` failed with "Too many references"
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it showed.** An ordinary user with `ulimit -n 1024` started 40 servers with 32 versions each. Seven exited with 1.

**Cause.** A lease that may end early lies unread in a socket, so that `run` can take it back. The kernel limits all such descriptors of a user to the sender's `ulimit -n`. `run` put all its leases there.

**Fix.** Only the leases that may end lie there, which for `--on-change` is one. `run` sends them under its hard limit.

**Test.** `test_a_users_servers_may_have_more_leases_between_them_than_each_has_descriptors`.

**Cost.** With `--release-when-ready` every lease may end, so an ordinary user's such servers can have only `ulimit -Hn` versions between them. [D401](D401-released-leases-reach-a-users-limit.md) has ended that.
