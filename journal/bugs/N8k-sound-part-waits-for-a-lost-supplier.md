# N8k. A sound part stands still while a hopeless one waits for a lost supplier
Status: open

**Found by** a separate test of the relay, by a model.

**How it showed.** One file had changed, and an agent that had supplied the node was stopped for good. A sound part on that node took 38 s instead of 8.

**Cause.** [N8c](N8c-lender-restarts.md)'s fix waits 30 s for that supplier. A node has one blame for all its parts of a version, and only borrows while it blames its storage.

**Fix.** None, and none has been built: it needs a blame for each part. A build without N8c's wait takes 7.8 s, but fails a denied load whenever its lender restarts, which is worse.
A node cannot tell a supplier that is restarting from one that has gone, so the hopeless part must wait in any case.

**Test.** `python/tests/sources/test_canvass.py::test_a_sound_part_does_not_wait_for_a_bad_ones_lost_supplier`, which is expected to fail.
