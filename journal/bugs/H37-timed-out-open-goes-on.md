# H37. A Python `open` that had timed out went on, if the process had forked meanwhile
Status: fixed

**How it showed.** A thread waited in `open` while the process forked a worker. `open` raised `TimedOut`, but its load stayed queued, and later evicted another model.

**Found by** a separate review of the clients, on real processes.

**Cause.** The child had a copy of the socket, so closing ours told the agent nothing.

**Fix.** The process that made a connection shuts it down before it closes it.

**Test.** `python/tests/test_protocol.py::test_a_load_that_is_given_up_is_withdrawn_though_a_child_has_a_copy_of_its_socket`, which fails without the fix.

**Cost.** None. A parent that is killed in mid-load shuts nothing down, so its load goes on for its child (H37b).

**Review,** by a separate review. Forked while an `open` waited and then timed out: the load was withdrawn and evicted nothing. A lease still held after a child had ended.
