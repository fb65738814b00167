# F3. Clones take each other's pins, and a relaunched machine loses its own
Status: fixed

**Found by** a separate test of the known limits, by a model.

**How it showed.** An `unpin` on one clone ended the other's pin. A machine with a new card and name ignored its list in silence.

**Cause.** An agent guessed from names which list was its own, and deleted the one that it took.

**Fix.** No other name's list is deleted. Any list in a folder that only this machine has gives its pins. Where there is no such folder, the node looks exactly like a new one, so `status` names the list that was passed over.

**Test.** That fix and its tests have given way to [one owner for a state folder](../one-state-folder.md). See [F3e](F3e-neighbour-takes-the-pin-of-an-emptied-node.md).

**Cost.** A node with no tier folder that gets a former name back gets that name's pins too. Each former name leaves two small files.
