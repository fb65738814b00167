# F505. A disk from before a node's rebuild undoes evictions, and a lone agent's `apply`
Status: open

**Found by** a separate test by a model. 0.4.0 brings the copies back too, but warns and keeps its declarations.

**How it shows.** A node loses all its folders, takes commands, and then gets a backup of its disk tier from before that. Evicted versions are back. An agent with no registry also goes back to its earlier declarations. Pins and unpins from both times hold.

**Cause.** The disk's spare and stamp are of a list that was begun first, so the node's own list gives way, and hands over only its pins and unpins.

**Why neither list can simply win.** A node whose disks are all mounted late has just the same files, and there the older list is the true one.

**Weighed, and not built.** To hand over evictions would let one that was only replayed take a copy that was loaded after it. To keep the declarations of both, the agent would have to merge two records at its start.
The last change to this step, [F501](F501-backup-from-before-a-rebuild.md), bred two losses of pins.

**Test.** `a_disk_from_before_a_rebuild_brings_back_no_earlier_declaration`, which is expected to fail.
