# D13a. A gate lacked the agent's groups
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** A spread version failed beneath a folder that only a group could enter.

**Cause.** The gate dropped all groups.

**Fix.** It takes its caller's, from `SO_PEERGROUPS`.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_gate_reaches_the_tiers_by_the_agents_groups`.

**Cost.** None.
