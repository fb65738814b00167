# P402. Under a cap, a part got nothing until a rack peer's had ended
Status: fixed

**Found by** a model, on real processes.

**How it showed.** Four nodes in two racks wanted a file each. The second of each rack got no byte in 70 s. So did a node whose rack peer had two requests for the version.

**Cause.** One cursor chose the next slice for all domains, so it always stood among another domain's. And chunks that go first were bought before any slice's turn.

**Fix.** The slice that was bought of longest ago is next, and what goes first does so only within it (`Purse::in_turn`). Those loads take 8 s and 4.

**Test.** `testing/sim/tests/sim/budget.rs::ranks_in_several_racks_take_turns_at_the_cap`, and `python/tests/sources/test_storage_cap.py::test_a_nodes_urgent_part_does_not_starve_its_rack_peers`.
