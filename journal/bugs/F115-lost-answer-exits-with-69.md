# F115. A command that takes effect exits with 69 or 1
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** The asked agent died after recording it. Or a node or the registry left the outcome open. `apply --timeout` blamed the agent.

**Cause.** Only a local `pin` or `unpin` turned a lost answer into 74.

**Fix.** Every request that changes anything does. So does a recorded command that is in doubt. A timeout gives 124.

**Test.** `a_command_whose_agent_dies_once_it_is_recorded_exits_with_74`, and `an_apply_whose_time_runs_out_exits_with_124`.

**Cost.** Scripts that looked for 1 there get 74.
