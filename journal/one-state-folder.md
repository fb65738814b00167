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

## One state, with whole spares

0.4.0 kept the pins, what was obeyed and the record in three files, in up to two folders that it guessed at each start. Five bugs came of it
([F100](bugs/F100-state-dir-is-ignored.md) to [F104](bugs/F104-state-lies-only-in-the-disk-tier.md), and [K6](bugs/K6-state-directory-loses-pins.md)).

| choice | options | verdict |
| --- | --- | --- |
| Files | Three, each with spares | A move or a restore can still part them. |
| | One, in which the record and what was obeyed are opaque notes | Chosen. A pin now writes the record too, which is usually a few kB and at most 1 MB. |
| Two copies that differ | Join them entry by entry, as 0.3.0 did | It needs a rule for each kind of entry, and for lists that were begun apart. `join` now serves only the migration from 0.3.0. |
| | The higher count of writes wins | A restored copy that starts before the disk is mounted is written, and overtakes the true one. |
| | The later last command wins, and then the count | Chosen. |
| A list that was begun apart | The newer wins | One start without `--state-dir` leaves an empty, newer list. |
| | It replaces only one that has had no command | Our first rule. A state folder that was mounted late lost to a blank list that had replayed one old eviction ([F127](bugs/F127-one-state-bred-five-bugs.md)). |
| | Also if it is the older and turns up in the state folder, or a tier's stamp speaks for it | Chosen. The pins that were confirmed meanwhile are given again. |
| Whose a spare is | An `owner` file in each place | A rename would need a step for each. |
| | Its name is a hash of the owner | Chosen. Another name's is read only once the operator has deleted that place's `owner`. |
| The disk tier's spare | Inside the tier's folder | It would count against the cap. |
| | `state` under `--disk-dir` | Chosen. That and the default folder are where 0.4.0 may have had its list, so the migration is the same code. |
| A spare that fails or hangs | Fail the command | A bad cache disk would stop every `pin`. |
| | Wait 2 s, and repair it at the next look | Chosen. |
| An overlay | Look at its upper layer | A container's lies on a disk, and still goes with the container. |
| | Never lasts | Chosen. The default folder stays where 0.4.0 had it, so those pins carry over. |

**Cost.** A change is synced in up to four files, three of them in parallel, and a change of the record is one too. An agent with no registry fails `prefetch` and `apply` while it cannot write its state.
An agent in a container that mounts only `--disk-dir` refuses `pin`. Where each sync takes 900 ms, commands take about three times as long as in 0.4.0, since the notes are further writes.

**Left.** In such a container `unpin` and `evict` are confirmed even if the disk's spare fails, though only that outlasts a reboot.

**What cannot be known.** A node with one lasting place and no registry, whose directory is deleted or restored across a reboot, has nothing left that could tell it so.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**The list of pins**

| the agent has | its state folder is |
| --- | --- |
| `--state-dir` | that folder. `state` under `--disk-dir` counts as none given |

So pins outlast a reboot, any change of the tiers' flags, and a disk tier that comes back late, empty, old or damaged. In a container, mount a folder of the host at
`/var/lib/chainload/state`, as the chart does. If the default folder would go with a reboot or with its container, the list is in `state` under `--disk-dir`.

| trouble | what happens | what to do |
| --- | --- | --- |
| The state folder is another agent's. | `pin`, `unpin`, `evict` and `forget` fail, and `status` says why. | See above. |
| The list cannot be written. | `pin` and `unpin` exit with 1, and the pins stay as they were. | Mend the folder, and repeat the command. |
| A write hangs or is not synced, or the agent dies before it answers. | They exit with 74: the command may take effect. | Repeat it. |
| A disk tier that the node has used is off, or not mounted. | `evict` removes the copies that it can reach, and exits with 1. | Bring the disk back and repeat it, or run `chainload forget`. |
| Any other tier folder is out of reach: it was replaced or mounted over, or is in memory and off. | `evict` succeeds. If that folder comes back, it loses its copy first; or all that are not pinned, if it has missed 800 evictions. | Nothing. The list remembers the last eight folders of each tier. |
| The agent starts, and the list is missing, damaged or older than a tier folder. | `pin`, `unpin` and `evict` fail, and `status` says why. If there were pins, nothing is evicted from the tier folders that were in use with them. Loads that have room go on, and after a reboot all of memory is theirs. | Bring the list back, or run `chainload forget` and pin again. |

`chainload forget` acts on one node, and deletes nothing. A forgotten disk that does come back brings its copies with it, and may need a second `forget`.

Pins last as long as the state folder does. If it is deleted or restored from a backup, the agent can tell only while a tier folder is left.

A [restored](../docs/concepts/registry.md#backups) folder loses the copies that have been evicted since, even if `evict` found none at the time. A leased copy always stays.
