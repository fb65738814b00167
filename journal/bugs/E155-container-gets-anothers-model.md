# E155. A container got another container's model
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. Under `--ipc=host`, a second `run hf://` got the first container's commit with exit 0, and 66 for its own models. Two steps of a job, with different stores at one path, did likewise.

**Cause.** An own agent was found by its store's path alone.

**Fix.** Its folder is named for the store's device, inode and time of birth, and it says over its socket what its path leads to now. One that no longer sees that store is replaced. See [the design](../own-agents.md).

**Test.** `python/tests/sources/test_own_agents.py`: `test_containers_with_a_store_each_at_one_path_get_their_own_models` and `test_an_agent_whose_store_was_replaced_gives_way`.

**Cost.** A cached `run` makes one more exchange on a socket. Containers with two mounts of one store may each have an agent.
