# S300. Lone agents all read the same chunks, and read on once they had met
Status: fixed

**How it showed.** With etcd 40 s late, 400 blank machines read 2.65 copies and took 1.31 times the limit. Eight lone agents read only a few different chunks between them.
**Found by.** A model, on 400 machines, and then in the simulator.
**Cause.** There were three. Each lone agent began at chunk 0. Each kept two reads or more in flight, however crowded storage was. And when one joined a domain, the rest of its own grant
went into the domain's pool, which the fleet planner had never granted and could not withdraw. Those chunks were read half a minute later, though other domains held them.
**Fix.** `member/lone.rs`, and `brought` in `plan/domain.rs`. [The design and its figures](../late-registries.md#agents-that-go-alone).
**Test.** `testing/sim/tests/sim/lone_agents.rs`.
**Cost.** An agent that never hears from its registry, and whose reads take over 2 s, loses up to 30 s in each load. Its `--early` engine gets the weights from a random place on.
**Review,** by a model. The first fix kept to one read at a time for good, which made a lone agent 20 times slower on a store whose first bytes are 2.2 s late. The caution now ends after 30 s
(`a_lone_agent_soon_makes_up_for_a_store_whose_first_bytes_are_late`).
