# N8. A load that storage denies fails, though a peer could supply it
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** It exited with 65 after 3 to 60 s.

**Cause.** A rack that is judged slow gives no manifest, `GiveUp` names no chunk, and a node that is loading does not lend.

**Fix.** None has been built.

**Test.** `a_denied_node_that_is_being_fed_does_not_fail_for_anothers_bad_file`, expected to fail.
