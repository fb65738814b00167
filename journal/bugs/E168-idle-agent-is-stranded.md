# E168. An idle agent that no `run` would come to kept the memory
Status: fixed

**How it showed.** Found by a separate test of this release's fixes. After `~/.cache/chainload` was deleted, or an upgrade, a second agent started beside the first, and a large model found no room. Our own trial showed that runs which asked for different sizes at once could wait 20 s for each other.

**Cause.** The fix of [E155](E155-container-gets-anothers-model.md) names an agent for its store. And a `run` that had told an agent to stop waited for its seat, which another could take.

**Fix.** Before it starts an agent, `run` ends the idle ones whose store has been replaced, or that take no orders. It judges whichever agent takes the seat.

**Test.** `python/tests/sources/test_own_agents.py`: `test_an_agent_whose_store_was_deleted_gives_up_its_memory` and `test_a_crowd_with_many_sizes_settles_on_an_agent`.

**Cost.** None.
