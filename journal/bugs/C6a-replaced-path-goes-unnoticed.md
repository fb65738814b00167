# C6a. A path that is pointed elsewhere goes unnoticed
Status: fixed

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** Root replaces the link with another link, and `run` succeeds. Python, Rust and daemons miss any replacement.

**Cause.** Nobody checks where the links lead.

**Fix.** One check, in `client/src/check.rs`, serves `run`, its keeper and Rust's guard, and Python's keeper follows the same rule. Besides the agent's note and the gate, it reads both links, which must lead to a copy of the version.

**Test.** `a_reader_whose_path_is_pointed_elsewhere_fails`, `a_daemon_and_a_rust_reader_notice_that_too` and `test_a_reader_whose_path_is_replaced_never_succeeds`.

**Cost.** Two more system calls in each check. A library whose path is only deleted is ended 2 s late, since it is spared if the whole tier goes.
