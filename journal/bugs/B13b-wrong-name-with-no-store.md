# B13b. A digest loads under a wrong name where the store is not heard
Status: fixed

**Found by** a model, while fixing B13a.

**How it showed.** With its store away, a node that holds a digest serves it under any name, and then remembers that name. So does a node whose peers give it all of the version.

**Cause.** Only the store knows a version's names.

**Tried.** Without the store, a true second name and a wrong one look the same, and an agent must serve what it has cached. The test loads one of each. A node that is fed by peers could ask, but it must also load while its own store is wrong, and has no name of its own by which to test that.

**Fix.** That argument missed a third answer, which is to wait. A name that is new to a node is used only once its store has that record, or a peer holds the version under that name or finds the record (`crates/agent/src/loads/names.rs`).
The peer that gave the manifest is asked first, so a fleet still feeds its nodes while the store is down. With no word from anyone, the load waits out an outage, and fails on a refusal, as a cold one does.
An agent of 55530738 cannot be asked. A manifest from one counts as its word if our own store cannot tell, or a fleet in mid-upgrade could not load from its peers.
A separate test of this fix, by a model, found two faults in its first form. That word overruled a store that said no. And a lender that needed over 3 s for a record failed a denied node, so it now has 20 s.

**Test.** In `python/tests/sources/test_refusals.py`: `test_a_node_with_no_store_waits_to_learn_whether_a_new_name_is_true` and `test_peers_give_a_version_only_under_a_name_that_it_has`.

**Cost.** A cold load is admitted one round trip later: to a peer or, if that has no answer within 50 ms, to the store. While the store is down, a cached version does not start under a name that no node has used.
