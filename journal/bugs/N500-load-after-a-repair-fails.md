# N500. A load that began after storage was repaired failed with 65 or 77
Status: fixed

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it showed.** A load met a missing file, which was then put back. A reader of a part came half a second later, while the node was reading another version. It failed in 5 runs of 5, without a request for that file. That breaks promise 12.

**Cause.** A load tries again if its failure is older than itself. The failure's date was that of the version's trouble with storage, which any good read may end, and otherwise the start of the load's own attempt.

**Fix.** The date is when storage last refused a chunk that this load lacks, which the session already remembered (`Refusals::latest`). The same case now fails in 0 of 5.

**Test.** `python/tests/sources/test_waiters.py::test_a_part_that_is_asked_for_after_a_repair_does_not_inherit_the_failure`.
