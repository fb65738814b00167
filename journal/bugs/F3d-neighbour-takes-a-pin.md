# F3d. A container's `unpin` ends its neighbour's pin
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** Two containers shared the host's network and a state folder. One lost its pin at a restart. It came with the fix of F3c.

**Cause.** They showed all the signs of one renamed node.

**Fix.** The other list must also have taken over all of ours. Ours must have no tier folder left, and the two must not have had different folders in an earlier boot.

**Test.** That fix and its tests have given way to [one owner for a state folder](../one-state-folder.md). See [F3e](F3e-neighbour-takes-the-pin-of-an-emptied-node.md).

**Cost.** One case still leaves the files of a renamed node: the neighbour inherited the pin and ended it, and this agent then loses every tier folder with no reboot.

**Still open:** [F3e](F3e-neighbour-takes-the-pin-of-an-emptied-node.md).
