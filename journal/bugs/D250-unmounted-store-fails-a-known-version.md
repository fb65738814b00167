# D250. A load that has its manifest failed, and did not wait, if the store had not been mounted since the agent started
Status: fixed

**Found by** undoing part of the fix of [T12g](T12g-never-mounted-store-fails-loads.md). 0.4.0 does the same.

**How it shows.** The node or a peer has the manifest, but nobody has some chunk. The load exits with 1, and says that the store is empty.

**Cause.** To the relay, a file that is missing from a bare mount point is a bad source.

**Tried, and undone.** The agent repeated the transfer while the directory had no `.chainload/`. But a node that is run with an empty store then waited for ever for a file that had changed in its peer's store,
and kept its room, so a sound model timed out behind it. `test_a_bad_source_fails_a_node_that_has_no_store` covers that.

**Fix.** The transfer is repeated as in that try, but a lender's refusal now says whether its store is there and the version's files are gone from it, or have changed. No mount will mend that, so one such answer fails the load.

**Test.** `test_the_rest_of_a_version_waits_for_a_store_that_has_not_been_mounted`, alone and with two peers that have no mount either.

**Cost.** One more reply in the protocol. The load keeps its room while it waits, as in any outage. It still fails if the only peers that have a store have a mirror that lacks those files.
