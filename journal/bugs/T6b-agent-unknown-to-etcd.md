# T6b. Fleet commands miss a live agent of which etcd has no record
Status: open

**How it showed.** An agent started with a wrong `--etcd`, and loaded a version. `evict --fleet` exited with 0. The same goes for one that
cannot register and was struck off after 10 minutes of silence, or was lost over 30 s ago with an emptied or restored etcd.
**Cause.** Nothing that the asked agent can see differs from a fleet without that agent.
**Fix.** None is possible without a list of machines from the operator. `--nodes` is such a list, and fails for a name that is absent. The
agent itself logs, fails `doctor`, and has `registry_connected` at 0.
**Test.** `crates/cli/tests/cluster/registry/lost_members.rs::an_agent_that_has_never_reached_etcd_is_commanded_or_missed_aloud`, which is
expected to fail.
**Cost.** None.

**Review.** Only read, and ran the expected failure. The argument holds: no message ever passes between that agent and the others.
