# C6a. A path that is pointed elsewhere goes unnoticed
Status: open

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** Root replaces the link with another link, and `run` succeeds. Python, Rust and daemons miss any replacement.

**Cause.** Nobody checks where the links lead.

**Fix.** None was built. The agent could spoil the leases when it finds either link changed.

**Test.** `a_reader_whose_path_is_pointed_elsewhere_fails`, which is expected to fail.

**Cost.** None.
