# B13b. A digest loads under a wrong name where the store is not heard
Status: open

**Found by** a model, while fixing B13a.

**How it showed.** With its store away, a node that holds a digest serves it under any name, and then remembers that name. By reading, so does a node whose peers give it all of the version.

**Cause.** Only the store knows a version's names.

**Tried.** Without the store, a true second name and a wrong one look the same, and an agent must serve what it has cached. The test loads one of each. A node that is fed by peers could ask, but it must also load while its own store is wrong, and has no name of its own by which to test that.

**Test.** `python/tests/sources/test_refusals.py::test_a_node_with_no_store_refuses_a_wrong_name`, which is expected to fail.
