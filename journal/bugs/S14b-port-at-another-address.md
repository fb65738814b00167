# S14b. Another user could stop a restart by taking the port, if root had that port at another address
Status: fixed

**How it showed.** The test of a taken port failed once, beside tests that listen on other addresses of loopback.
**Cause.** The agent looked for a listener of root's or its own by port alone, and took any for the operator's mistake.
**Fix.** It compares the addresses too.
**Test.** `crates/cli/tests/cluster/local/users.rs::another_user_cannot_stop_the_restart_by_taking_a_port_but_our_own_clash_is_an_error` now has such a listener, and fails without the fix.
**Cost.** None.
**Review.** A real agent started beside a stranger that listened, that was only bound, and that had a mapped address while root had the port at another. Root's own clash was still an error.
Two ways to stop it were left: [S14c](S14c-every-port-taken.md).
