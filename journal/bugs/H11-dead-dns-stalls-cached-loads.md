# H11. With DNS down, a restore from the node's own disk took 45 s
Status: fixed

**How it showed.** 12 MB took 45 s with etcd given by name, and 0.05 s with it given by address.
**Found by** the first reviews, of fe1f93d.
**Cause.** Look-ups ran on the agent's pool of eight threads. They cannot be cancelled, so those of abandoned tries filled it. The stores'
HTTP clients did the same.
**Fix.** `watchdog/src/errand.rs` looks a name up on a thread of its own, once at a time, for etcd, stores, hubs and registries. etcd's
certificates are read again in the same way, and no longer on the agent's thread.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::names_of_etcd_that_never_resolve_hold_up_nothing_else`,
`crates/cli/tests/cluster/registry/one_node.rs::a_name_of_the_store_that_never_resolves_holds_up_nothing_else`, which fail without the fix.
**Cost.** A short-lived thread for each look-up.

**Review.** The first reproduction holds. A `--registry-dir` that hangs gave H11a.
