# N8k. A sound part stands still while a hopeless one waits for a lost supplier
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** One file had changed, and an agent that had supplied the node was stopped for good. A sound part on that node took 38 s instead of 8.

**Cause.** [N8c](N8c-lender-restarts.md)'s fix waits 30 s for that supplier. A node has one blame for all its parts of a version, and only borrows while it blames its storage.

**Fix.** The blame lists the chunks that storage has refused. A node with no lender goes on reading the parts that have none of them, and asks for grants only in those. See [the decision](../a-refusal-ends-one-part.md).
The hopeless part still waits for the supplier, since a node cannot tell one that is restarting from one that has gone.

**Test.** `python/tests/sources/test_canvass.py::test_a_sound_part_does_not_wait_for_a_bad_ones_lost_supplier`.
