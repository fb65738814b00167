# F154. 0.4.0 starts on this release's state, and drops a pin
Status: fixed

**How it showed.** Found by a separate test of this release's fixes. 0.4.0 ran on our tiers, could not read what the node had obeyed, and obeyed an old `unpin --fleet` again.

**Cause.** The node's state has a new format, and [the fence](../no-downgrades.md) kept out only releases before 0.4.0.

**Fix.** The file that 0.4.0 writes first, `granule`, is now a folder too. Our own has another name.

**Test.** `no_older_agent_can_write_the_file_that_it_begins_with`, and its finder's script with 0.4.0's binary.

**Cost.** One more block of each tier. After a reboot, a node with no disk tier has no fence, and 0.4.0 then reports its pins as damaged.
