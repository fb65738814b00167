# C3. A trim without the gate took leased files
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** While `chainload gate` was down, another load took a server's file away.

**Cause.** The failure to clear the immutable flag was dropped. The file then passed for root's, and its whole folder was set aside.

**Fix.** `allow_changes` returns its error, and no trim or rise follows one. Only a file that may be wrong still leaves at any price.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_trim_waits_for_the_service_and_takes_no_leased_file`.

**Cost.** The other load waits for the service.
