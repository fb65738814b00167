# W12. A command that closed its descriptors had no lease if the agent could not see it
Status: fixed

**How it showed.** With the agent in a container of its own, another load evicted the model under a running command.

**Found by** the first reviews, of fe1f93d.

**Cause.** The agent could not tie the lease to the reader's process, and did not say so.

**Fix.** `ready` has `"unseen":true` if the agent cannot see the client, or has another namespace's `/proc`. `run` then stays as the
command's parent and holds the lock. Nearby: a tie made by an agent in a container was taken for dead once the agent moved out of it. A tie
now names its pid namespace, and an agent in another looks for the process by its start time and its inner pid.

**Test.** `crates/cli/tests/cluster/local/leases.rs::a_command_that_closes_its_lock_keeps_its_lease_where_the_agent_cannot_see_it` and
`a_lease_outlasts_the_agents_move_out_of_its_readers_container`, which fail without the fix.

**Cost.** With such an agent, a plain `run` is its command's parent, as an early one is, with the same two idle processes. `ready` has a new
field, which old clients ignore. Agents of earlier builds cannot read the new name of a tie made in a container.

**Review.** Moved the agent between two containers, which loses the lease: [W12a](W12a-agent-moves-between-containers.md). The first reproduction says fixed.
