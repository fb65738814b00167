# H23. A dead reader held its model for ever once the agent moved into a PID namespace
Status: partly fixed

**How it showed.** `evict` refused, and a load that needed the room never started, for a reader that had ended before the move.

**Cause.** Dead ties were cleared only when somebody looked. An agent that cannot see the machine's processes takes each for alive.

**Fix.** The agent clears them every second, and when it hands over. That leaves readers that end after the move, or in the second before a
crash. To the new agent, such a reader looks exactly like one that has closed its lock, and freeing that one would break promise 3. Only an
extra process beside every reader could tell them apart. So `ls` and `evict` now name the file to delete. For the same reason an agent
cannot judge a tie made in another container that it cannot see into. It takes that for dead, since such readers nearly always end with
their agent's container.

**Test.** `crates/cli/tests/cluster/local/leases.rs::a_dead_readers_tie_is_not_left_for_an_agent_that_could_not_judge_it`, which fails
without the fix. `a_lease_ends_with_a_reader_that_outlives_the_agents_move_into_a_container` is expected to fail.

**Cost.** Each second, the agent lists each version's folder in memory, and reads one file in `/proc` for each reader.

**Review.** Read, and reran the first reproduction, which says fixed. Taking another container's tie for dead is now listed as [W12a](W12a-agent-moves-between-containers.md).
