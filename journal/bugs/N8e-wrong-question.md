# N8e. A sound part failed for the lost file of another part on its node
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** It exited with 65 after 2 s, though an idle mate could read it.

**Cause.** The node takes all its loads of a version for one. [Its canvass](../canvass.md) asked for a chunk of the lost file, and it then failed whoever wanted the first chunk that its own storage had refused.

**Fix.** A load fails only if it wants the chunk that nobody could give, and one that its own storage has refused (`Session::fail_for`). The others begin again.

**Test.** `python/tests/sources/test_canvass.py::test_a_part_does_not_fail_for_the_lost_file_of_another_on_its_node`.
