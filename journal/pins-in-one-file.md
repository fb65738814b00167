# Pins in one file

## The problem

In 0.2.0 one bit, "pinned", lay in five kinds of file, ordered by wall clocks. That bred 22 bugs, and eight were still open:
[L5b](bugs/L5b-unpinned-version-is-pinned-again.md), [L5f](bugs/L5f-undone-by-a-tier-that-was-off.md), [L5g](bugs/L5g-old-folder-is-believed-of-the-new.md),
[L5k](bugs/L5k-evict-misses-an-unmounted-disk.md), [L5l](bugs/L5l-state-dir-on-the-same-disk.md), [L5m](bugs/L5m-pin-needs-the-state-dir.md),
[L5s](bugs/L5s-restore-under-a-running-agent.md) and [S20](bugs/S20-notes-of-made-up-unpins.md). An outside check also showed that with default flags
a reboot lost every pin. Most had one cause: the agent could not tell its disk from the folder beneath the mount point.

## What was built

1. One file in the state folder lists the pins, and an id for each tier folder. A command counts once that file is synced.
2. A folder is stamped with its id after it has been listed. A stamp with no list means that the list is lost, and commands fail.
   The stamp also says whether the list had any pins. If so, nothing in that folder is evicted.
3. `evict` fails while a listed disk is off or not mounted. For any other folder that is out of reach, the list keeps the digests that it has missed.
4. A second, tiny file says where the list was last, and on which mount. It holds no pin.
5. `chainload forget` accepts the node as it is.

The rules are in `cache/src/pins/list.rs`. No clock is read, except by the migration, which judges 0.2.0's notes as 0.2.0 did.

## Options

Only the design above was built. These were dropped on paper, each for a history that it gets wrong.

| option | the history |
| --- | --- |
| `evict` fails while *any* listed folder is away. This was the first plan. | After one late mount, the folder beneath the mount point is away for ever. So "mount the disk and repeat it" would never work. A node whose scratch disk is wiped at each stop would need an operator each time. |
| Forget the folder beneath a mount. | The next late mount shows its copies again, evicted ones too. |
| Empty such a folder when it comes back. | If the very first start was the late one, the real disk is taken for the stand-in, and emptied. |
| `evict` never fails, and always leaves word for later. | It is as safe, and a little shorter. But whoever withdraws a model should hear that a disk which they can mount still has it. |
| Refuse a state folder on the disk tier's mount. | That is the default, and the chart's layout. |
| Keep the list off that disk by default. | A container that has only the disk's volume would lose its list whenever it is made anew. |
| Do without rule 4. | After a reboot with a late mount, the node looks new. It confirms commands into a second list, which the mount then hides. |
| Rule 4 says only that there *was* a list. | A node that comes back with a wiped disk would refuse commands until an operator came. The mount point tells the two apart. |
| A lost list stops every eviction. | A node that never had a pin stops loading because its disk has died. |
| Keep writing 0.2.0's pin files, for a rollback. | After a second upgrade there are two truths again. |

## What the property test missed

Its model keeps the list apart from the disk. A throwaway script then played 36 random histories of 90 steps on real agents and mounts, two thirds of them with the list
on the disk. Fourteen failed, for two causes, and each now has a test:

- In thirteen, the folder beneath the mount was filled while the list was away. It was never listed, so its evicted copies came back at the next unmount. Now it is not used.
- In one, turning the disk tier on moved the list to beneath a disk that was not mounted yet. Now the list waits for that disk.

After both fixes, the same 36 passed.

## What it cost

**It is more code, where the goal was less.** Without tests, pins had 628 lines: two files of 275, and 353 that left `manage.rs`, `restart.rs` and `remount.rs`.
They now have 880: 722 in their own files, of which 86 are the migration, and 158 in those three. The estimate of 600 fewer assumed the first plan above, a refused state folder,
and an agent that executes itself anew when its disk changes. That last was not built: `exec` waits for every thread, and the old disk may be one that hangs.

Each boot writes and syncs the list once. A node with pins reads it every second, and any other every ten.

## What is left

- Where rule 4's file does not last, as in the chart, a reboot with a late mount still looks like a wiped disk. Commands confirmed meanwhile can be undone by the mount.
- A list that is restored from a backup while the agent is down is believed.
- A tier that 0.2.0 used and this version has never seen is in no list. Its copies come back with it, and so do the pins that only it had.
- A list that comes into sight after the start removes nothing from a folder that is in use by then, since the copy may have been staged again.
