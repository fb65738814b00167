# Older agents refuse our tiers

**Problem.** A downgrade could hide a leased part, hang a reader or lose an `unpin` (A20, A20b, F15a). Old builds cannot be changed, so they must be stopped by something that they already check.

| option | verdict |
| --- | --- |
| Keep writing pins and records as old builds expect | That is what left these bugs. |
| Make `chainload-TIER` a link to a renamed folder | Old agents exit, but readers' paths move under them, and a mount point cannot be renamed. |
| A new record format | Old agents would start, and delete the copies. |
| Make `probe` a folder | Chosen. Each old agent writes that file first, and exits on `EISDIR`. No path moves. |

**Its block.** A folder takes a block on ext4, which the tests of the caps noticed. Nothing without one will do: an old agent deletes any file, link or socket of that name.
So the block comes off the room that copies may take, and the tier stays within its cap.

**Limits.** The old agent's message does not name the cause. A tier that is full or read-only at the upgrade is fenced only at a later start. A reboot empties memory, so an old agent then starts on a node with no disk tier, and 0.2.0 sees no pins there.
