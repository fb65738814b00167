# S2. The documented systemd install let every server read the cluster secret
Status: fixed

**How it showed.** A server's user read the secret, and then unpinned and evicted a model through the agent's port.

**Found by** the first reviews, of fe1f93d.

**Cause.** deploying.md installed it for the group `chainload`, which is also the socket's, and so has every server in it.

**Fix.** It is installed for the agent's user alone, and the page says the same of keys and credentials. The agent warns, at its
start, on a reload and in `doctor`, if everyone or the socket's group can reach and read its secret, its TLS key, or etcd's key or password.

**Test.** `python/tests/test_systemd.py::test_the_documented_install_shows_the_secret_to_the_agent_and_not_to_its_servers` and
`crates/cli/tests/cluster/local/setup.rs::an_agent_warns_of_a_secret_that_its_readers_can_read`, which fail without the fix.

**Cost.** Whoever followed the old page must change the secret.

**First review.** An ACL could open the secret unnoticed, or cause a false warning, and a reload did not look again. Both are fixed;
`setup.rs::a_reload_warns_of_a_secret_that_an_acl_has_opened` failed before.

**Review.** Of the ACLs and the reload: an ACL on the folder above the secret warned when it let the socket's group in, and not when
its rights or its mask did not. The reload was only read, and its test rerun.
A third review, with real users, found [S2a](S2a-secret-of-another-user.md).
