# R11. With a registry directory, an agent answered before it was listed
Status: fixed

**How it showed.** `tiers::a_holder_that_has_only_just_come_back_spares_storage` read a version twice, once, at a load of 170. Its logs were not kept.
**Cause.** Probably this: an agent registers on another thread, and opened its socket first. A load that began just then did not know of what it held.
A second without a processor would explain that run too.
**Fix.** It opens its socket after its first look at the directory, or after 2 s. Nothing changes with etcd, for which an agent must not wait.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::an_agent_that_answers_is_in_its_registry_directory`, which fails without the fix.
**Cost.** A directory that hangs delays the start by 2 s.
