# H7f. A Python reader went on waiting for an agent that was killed while its disk hung
Status: fixed

**How it showed.** On a frozen disk, an agent was killed and another started. A queued `run` moved to the new one, but `chainload.open` waited on the old connection until its timeout.

**Cause.** [H7a](H7a-killed-agent-keeps-successor-out.md) taught only the Rust client to look for a successor.

**Fix.** Python looks too, after each 2 s of silence. The protocol's page tells other clients to. In the same case, it then loaded as soon as `run` did.

**Test.** `python/tests/test_protocol.py::test_a_silent_agent_is_left_once_another_has_taken_its_socket`, which fails without the fix.

**Cost.** One `stat` for each connection, and for each 2 s of silence.

**Review.** Its test failed with the fix reverted. It had undone H27a: [H27b](H27b-alarm-swallowed-again.md). A socket that is replaced between the `stat` and the connection was only read: it costs one more connection. The frozen disk was not repeated.
