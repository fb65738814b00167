# R11. With a registry directory, an agent answered before it was listed
Status: fixed

**How it showed.** `tiers::a_holder_that_has_only_just_come_back_spares_storage` read a version twice, once, at a load of 170. Its logs were not kept.
**Cause.** Probably this: an agent registers on another thread, and opened its socket first. A load that began just then did not know of what it held.
A second without a processor would explain that run too.
**Fix.** It opens its socket after its first look at the directory, or after 2 s. Nothing changes with etcd, for which an agent must not wait.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::an_agent_that_answers_is_in_its_registry_directory`, which fails without the fix.
**Cost.** A directory that hangs delays the start by 2 s.

**Review.** Its test failed with the fix reverted. Run, with a directory whose reading hangs, a lease and an early load: SIGTERM once and twice during the wait, SIGKILL, and a second agent.
Each time the lease held and the load ended. SIGTERM took 5 s and left no socket, and the second agent was refused. With no registry, or etcd down, nothing waited.
Only read: a directory that cannot even be looked up still holds up the start for as long as it hangs, as it did before this fix.

**What it left.** The start that hung was [R11a](R11a-hung-registry-directory-holds-the-start.md), which is fixed.
