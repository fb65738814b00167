# F403. A command tells the user to check the name of a stopped node
Status: fixed

**Found by** a separate test by a model.

**How it showed.** `prefetch --nodes` listed a node as absent, and then said that the fleet had no such node. So did `pin`, which that node would still obey.

**Cause and fix.** The check of names left out the absent nodes. It now tells the two apart. The exit code is still 1.

**Test.** `a_command_does_not_take_a_stopped_node_for_a_mistyped_one`.
