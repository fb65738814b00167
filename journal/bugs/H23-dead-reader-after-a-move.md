# H23. A dead reader held its model for ever once the agent moved into a PID namespace
Status: fixed

**Closed in 0.3.0.** `run` [always stays](../staying-run.md) and makes no tie, which `a_lease_of_runs_needs_nothing_of_the_agents_to_hold_and_end_through_such_a_move` tests. Another client's tie that nobody can judge still holds until it is deleted, as the protocol's page says. The rest of this file is of 0.2.0.

**How it showed.** `evict` refused, and a load that needed the room never started, for a reader that had ended before the move.

**Found by** the first reviews, of fe1f93d.

**Cause.** Dead ties were cleared only when somebody looked. An agent that cannot see the machine's processes takes each for alive.

**Fix.** The agent clears them every second, and when it hands over. The `tie-keeper` of [W12a](W12a-agent-moves-between-containers.md) marks
the tie of a reader that ends later. **Still open** if that keeper is killed too, as with a pod, or if an earlier build made the tie. The reader then
looks exactly like one that has closed its lock, and freeing that one would break promise 3. So `ls` and `evict` name the file to delete.
A build that took such a tie for dead let `evict` succeed while the reader still ran. [W12a](W12a-agent-moves-between-containers.md) shows why no agent can tell the two apart, and has the attempts to do without ties.

**Test.** `crates/cli/tests/cluster/local/leases.rs::a_dead_readers_tie_is_not_left_for_an_agent_that_could_not_judge_it` and
`a_lease_ends_with_a_reader_that_outlives_the_agents_move_into_a_container`, which fail without the fix.
`a_lease_ends_with_such_a_reader_although_its_keeper_was_killed` is expected to fail.

**Cost.** Each second, the agent lists each version's folder in memory, and reads one file in `/proc` for each reader.

**Review.** Read, and reran the first reproduction, which says fixed. That found W12a. The keeper came later, and was attacked as W12a tells.
