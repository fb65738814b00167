# F3c. A former name undoes an `unpin`
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** A node with no disk was unpinned under a new name, rebooted under its former one, and had the pin again. It came with the fix of F3.

**Cause.** The new name may be a clone's, so its `unpin` does not reach the old list. That fix stays, since the bug before it lost pins.

**Fix.** A list with our machine and socket is joined whole if two of three signs agree: the machine has a card, the host name is ours, and the spare is in a local folder.
One sign is too few, since clones may share a host name, and containers a card or a folder. With fewer, the files are exactly those of F3's clones, so the pin is kept, as the manual says.

**Test.** That fix and its tests have given way to [one owner for a state folder](../one-state-folder.md). See [F3e](F3e-neighbour-takes-the-pin-of-an-emptied-node.md).

**Cost.** See [F3d](F3d-neighbour-takes-a-pin.md).
