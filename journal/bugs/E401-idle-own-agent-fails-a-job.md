# E401. An idle agent of the user's own fails their next job
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** `/dev/shm` had room for one copy. For the five minutes that a plain `run hf://…` kept its agent warm, `run --job` exited with 1, "No space left on device".

**Cause.** Each store and job has an agent of its own, and each counts all of `/dev/shm` as its tier.

**Fix.** When a load fails for want of space, `run` ends the same user's agents that have no reader, and tries once more. It ends them too when its load queues and `/dev/shm` lacks the room, a case that a separate test found.

**Test.** `test_an_idle_agent_gives_its_memory_to_a_job`, which also shows that one with a reader stays, and `test_so_it_does_to_one_that_queues_beside_its_own_server`.

**Cost.** The part that had been loaded may be read again.
