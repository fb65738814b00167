# W10. In a user namespace, a client took any local user for the agent
Status: fixed

**How it showed.** A client in a user namespace with the host's `/` got another user's bytes from a socket in `/tmp`, and exited with 0.

**Found by** the first reviews, of fe1f93d.

**Cause.** Clients trust the owner of `/`, and their own user. A namespace shows every user that it does not map as one number, 65534, so
either could be anybody.

**Fix.** `chainload_paths::is_unmapped` knows that number. It is never trusted for who it is. What it owns counts as root's only in a folder
that others cannot write to. The Python client has the same rule. The agent's own paths follow it too, and a client with that number is no
admin because the agent has it as well.

**Test.**
`crates/cli/tests/cluster/local/disguises.rs::in_a_user_namespace_an_unmapped_user_is_not_believed_in_a_shared_folder_unless_named` and
`python/tests/test_sockets.py::test_in_a_user_namespace_an_unmapped_user_is_believed_only_where_it_was_given_the_place`, which fail without
the fix.

**Cost.** Such a client needs `CHAINLOAD_AGENT_UID` for a real agent whose socket is anywhere below `/tmp`. An agent in such a namespace
refuses a tier below a shared folder unless it owns the folders there under a number other than 65534.

**Review.** Tried both clients in six kinds of user namespace, nested and without `/proc` too, against an impostor in a shared folder, in its own folder there, and behind its link and root's. All 48 were refused.
