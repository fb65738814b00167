# A state folder has one owner and one list

**Problem.** 0.3.0 [named each list](pins-in-one-file.md) for a socket, a machine and a node, kept two copies, and guessed which other lists were its own.
A renamed node and a neighbour leave the same files, so each rule lost a pin ([F3e](bugs/F3e-neighbour-takes-the-pin-of-an-emptied-node.md)) or revived one.

| choice | options | verdict |
| --- | --- | --- |
| Who owns a folder | A random id | It is copied with the folder, so it tells no clone apart. |
| | `--node` and `--socket`, in a file of their own | Chosen. Deleting that file hands the pins on, so no new command is needed. |
| What another agent does | Exits | An image that was built with its state folder would stop a whole fleet, over pins. |
| | Takes the folder if it has no pins | Two live agents would then race for it. |
| | Loads, and refuses commands | Chosen. It is what a lost list already does. |
| Where the list lies | With the disk tier, as by 0.3.0's default | Without a spare, a wiped or late disk loses every pin. |
| | Where the spare lay | Chosen. Peers and past loads stay under `--disk-dir`, so nothing else has to move. |
| A home folder that hosts share | A folder for each host name or machine id | A host that changes it loses its pins in silence. |
| | The first host owns it | Chosen. The others are told to take a `--state-dir`. |
| A folder that a reboot loses | Always refuse `pin` | A node with no disk could never pin, nor could any of our rigs. |
| | Refuse unless `--allow-volatile-pins` | Chosen. |

**Migration.** An agent with no list joins 0.3.0's two under its own names, and any that stamped its tier folders. Failing those, it takes lists with two of its three names, as 0.3.0 would have.
Its own are then deleted, so that they cannot come back. Another name's are left, since they may be a neighbour's.

**Cost.** A rename needs one step by hand. A damaged list is no longer mended from a spare: commands fail, and pinned copies stay, until `forget`.
