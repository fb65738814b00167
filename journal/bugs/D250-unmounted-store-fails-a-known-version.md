# D250. A load that has its manifest fails, and does not wait, if the store has not been mounted since the agent started
Status: open

**Found by** undoing part of the fix of [T12g](T12g-never-mounted-store-fails-loads.md). 0.4.0 does the same.

**How it shows.** The node or a peer has the manifest, but nobody has some chunk. The load exits with 1, and says that the store is empty.

**Cause.** To the relay, a file that is missing from a bare mount point is a bad source.

**Tried, and undone.** The agent repeated the transfer while the directory had no `.chainload/`. But a node that is run with an empty store then waited for ever for a file that had changed in its peer's store,
and kept its room, so a sound model timed out behind it. `test_a_bad_source_fails_a_node_that_has_no_store` covers that. A fix needs the relay to say whose storage failed, and how.

**Test.** `test_the_rest_of_a_version_waits_for_a_store_that_has_not_been_mounted`, which is expected to fail.
