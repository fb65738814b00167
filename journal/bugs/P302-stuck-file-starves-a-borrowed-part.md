# P302. On a node that storage refuses, one stuck file starved a sound part
Status: fixed

**Found by** a separate test of the agents, by a model. 0.4.0 has it too.

**How it showed.** One node of four got 403, so its rack peers read for it. One reader there wanted a file that hung, and another only a sound file of 12 MB. That had 0.3 MB after 140 s. A file that gave 503, or had gone, did much the same.

**Cause.** A waiter stands aside once storage keeps failing its chunk, but only the node's own storage counted. The stuck part lacked less, so its chunks always went first.

**Fix.** While its own storage fails a node, a lender's failure counts too. The sound part then took 12.8 s beside a hung file, 4.4 s beside 503, and 5.0 s beside a deleted one. It takes 4 s alone.

**Test.** `python/tests/sources/test_canvass.py::test_a_denied_node_borrows_a_sound_part_beside_one_that_nobody_can_read`.
