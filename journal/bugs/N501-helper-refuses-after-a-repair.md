# N501. After a repair, a helper refused a denied load without looking
Status: fixed

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it showed.** A node with a bad credential loaded through its mate, and failed on a missing file. The file was put back. A load that began within 3 s failed with 77, in 5 runs of 5, and the mate made no request. That breaks promise 12.

**Cause.** A helper answered from the refusals of the last 5 s, and a hopeless load asks after 1.5 s.

**Fix.** It remembers them for 1 s. The same case now fails in 0 of 5.

**Cost.** While loads of a bad source keep asking, each agent may try its chunk once a second, and not once in five. A helper whose own load wants that chunk still answers from memory, and tries again by itself.

**Test.** `python/tests/sources/test_waiters.py::test_a_helper_looks_again_for_a_denied_load_that_begins_after_a_repair`.
