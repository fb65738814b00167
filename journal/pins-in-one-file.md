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
4. A second, tiny file says where the list was last, and on which mount. It holds no pin. [The review](#a-separate-review) replaced it with a spare copy of the list.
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

## A separate review

Twelve scripted histories ran on real agents, some with the real 0.2.0, and eleven went wrong. All twelve are right now.

| history | what happened | fix |
| --- | --- | --- |
| The disk comes back old, from this boot or an earlier one (two histories). | The pin was lost, and in one `evict` exited with 0. | the spare |
| The disk is wiped with no reboot, or the list is torn (two). | Commands failed until `forget`, though there had never been a pin. | the spare |
| An upgrade's first start comes before the mount, and the second after it. | 0.2.0's pin was not shown, and commands failed. | the spare |
| 0.2.0 had a disk tier, and `--state-dir` in memory. | Its pin was lost at the first reboot after the upgrade. | the spare |
| Some digits of the list change. | The pinned version was evicted. | a checksum |
| Rule 4's file is lost, and the disk tier is turned off and on. | An empty list overwrote the disk's. | Both are read, and joined. |
| Two machines share the home folder of a user who is not root. | They shared one list, so `unpin` on one undid `pin` on the other. | Files there are named for the host. |
| That home folder becomes read-only. | The agent began an empty list under `/run`. | It keeps to its folder, and commands fail. |
| A version is unpinned, pinned again after a rollback, and upgraded again. | The pin was deleted. | A pin of 0.2.0 beside a stamp is a new one. |

By reading, a restored copy was also deleted in favour of a partial one. It now waits until that one is whole, or the agent restarts.

**The spare.** Rule 4 already needed a second file that lasts. That file now holds the list itself, with a counter, and the later copy counts. This replaces moving the list,
comparing its mounts, and shunning the folder beneath its mount point. It also needs no view of the host's mounts, so it works in the chart, which gives it a volume.
Both drafts are synced before either is renamed. A command costs two synced files where it cost one, and `pin` now works while the disk is away.

Two other fixes were dropped on paper. Starting afresh if no stamp says `has-pins` mends only nodes with no pins. Moving the chart's `--state-dir` strands 0.2.0's notes.

**What held.** A first upgraded start with the disk tier off lost no pin. With the spare, nothing was undone in 24 random histories of 100 steps on real agents: commands, kills during them, reboots,
mounts, wiped and old disks, and three state folders. They confirmed 265 commands. The property test now keeps a list on each side of the mount.
An outside check found no breach in 5,411 calls and 251 faults. The project's checker passed `orders`, `tiers`, `restore` and `storms`. Its `mounts` passed before these changes and failed after them:
a load beside a hung store took 5.1 s, against a limit of 4. That was a debug build on an overloaded machine, and it was not run again.

**It is still more code.** These are whole files: `pins/` or `tiers/{pins,unpins}.rs`, with `manage.rs`, `restart.rs`, `remount.rs`, `root.rs`, `withdrawal.rs` and the agent's `state_dir.rs`.

| | lines | without comments and blank lines |
| --- | --: | --: |
| 0.2.0 | 1,524 | 1,251 |
| before the review | 1,797 | 1,454 |
| after it | 1,753 | 1,410 |
| of which the migration | 86 | 69 |

`strays.rs` (106 lines) and the wiring of `forget` are new features, and come on top. What could still go is `remount.rs` and the checks for a stale root,
but then a disk that is mounted under a running agent would not be used.

## A second review, of the spare

Three histories went wrong on real agents. Each has a test in `disks/pin_lists.rs` that fails without its fix.

| history | what happened | fix |
| --- | --- | --- |
| Each copy is written while the other is away. | The lower counter lost a `pin` and an `unpin`. | The list keeps the counter of each version's last command, and takes later ones from the other copy. |
| Two agents share `--state-dir`, and one hands its disk to the other and goes on without. | At a restart the giver's list replaced the taker's, and a pin was lost. | A list under another socket counts only if its last agent had one of these folders. |
| A cached version is unpinned before 0.2.0's disk has been seen. | The disk pinned it again. | Those same counters overrule 0.2.0's pins. |

The counters last for 1,000 changes, so they add under 80 kB. An `unpin` of a version that the node does not know leaves none, since made-up digests must leave nothing.

**What held.** Two live agents with one `--state-dir` kept apart, and so did two clones. A socket that was reused with other tiers inherited the pins, and its commands held when the first tiers came back.
Four kills between the two renames lost nothing, and the opposite command then held.

Naming every list for its host would part two machines with one `--state-dir`, but would lose the pins of each renamed one, such as a container that is made anew.
After a reboot with no disk tier, the files cannot tell a renamed node from a second one. So both losses stay, and the manual lists them.

## A third design: entries with times

The manual still listed six ways to undo a confirmed command in silence. Four came from one cause: a counter cannot order two copies that were written apart. Joining had grown three rules for that,
and each folder had its own set of missed evictions.

Now each entry has a time, which is the date or else one more than the list's last. Two copies are joined entry by entry, by one rule. A folder's stamp holds the time up to which it has heard, which
replaces the sets, and also shows when the list is older than the folder.

| the loss | now |
| --- | --- |
| The spare does not last, and the disk comes late or old. | Late: the lists are joined. Old: any folder that is newer stops commands and evictions. |
| Two machines share a state folder. | Files are named for the socket, the machine's id and the node. |
| No disk, and a reboot under another name or socket. | An agent with no list takes one that differs in one of those three parts. |
| Copies are written apart, or lists began apart (two rows). | The later command counts, and evictions are joined too. |
| A tier of 0.2.0 has been off since the upgrade. | It has no stamp, so it hears every eviction. While there is no disk, even a command for an unknown version is kept. |

| dropped on paper | why |
| --- | --- |
| A copy of the list in every tier folder, and no stamps. | About 150 lines fewer than this, by estimate, since a list could not be lost without its tiers. But it takes room in tiers that are exactly full, and pins would again lie in five files. |
| Naming lists for the machine's id alone. | Clones share one, and a machine that boots from the network gets a new one each time. |
| Joining every list that is akin, at every start. | Two agents on one machine would trade pins at each reboot. |
| A stamp of three files. | Built. A wipe that raced with the stamp left two of them, which read as a lost list. |

**It is still more code than 0.2.0's 1,524 lines.** The same files had grown to 1,789, and now have 1,732, of which 85 are the migration and about 45 find a renamed node's list. The rules got shorter,
and so did the guard between `evict` and a remount. No design that we found saves another 200 and keeps every tested behaviour.

Two tests changed their set-up. Two machines that share a home folder now have two machine ids, since one id under two host names is a renamed machine. And the copies that are written apart now have
a reboot between them, since memory would show the second agent that its list is old.

## Clones

Giving that test two machine ids had hidden a loss. Clones have one id and one socket path, so two that shared a state folder passed for one renamed machine, and each deleted the other's list.
The machine's part of the name now includes the address of its first network card, and the test has one id again, with two cards.

| dropped on paper | why |
| --- | --- |
| Copy the other list, and never delete it. | A node that gets its former name back would undo an `unpin`. |
| The firmware's UUID. | Only root may read it. |
| The addresses of all cards. | Clouds attach and detach cards under a running machine. |

So a clone with a new name and no tier folder is a new node, and inherits no pins.

## Containers

Containers have no card, so two of them still deleted each other's lists. Two rules close that, and the test of clones has its first set-up again: two host names, and no other difference.

- A list is deleted only if its node's name, one of its tier folders or its last host name is ours. Otherwise it is copied. So a second container starts with the first one's pins, which loses nothing,
  and a host that gets a former name back, with no tier folder left, gets that name's pins back.
- In a home folder, which follows its user, the host name is part of the machine's.

Putting the host name in every machine's name was dropped on paper: a container with no disk that is made anew after a reboot would lose its pins.

## The last count

Both sides are the whole files named [above](#a-separate-review), without tests. For rollouts they are the agent's `rollout/` and the registry's `rollouts.rs`.

| | 0.2.0 | 0.3.0 | the same without comments and blank lines |
| --- | --: | --: | --- |
| pins | 1,524 | 1,775 | 1,251 and 1,421 |
| rollouts | 1,062 | 890 | 860 and 731 |

**Pins miss the goal of less code.** A last reading found about 20 lines to spare, and no dead function. The migration is 85 of the 251 more, and finding a renamed node's list about 70.
The rest would take the redesign that puts the list in every tier folder, or giving up a disk that is mounted under a running agent.

## What no design can know

- **Every record is gone.** After a reboot, a disk and a spare that are both old look exactly like a node that was off for that time.
- **Whether two names are one node.** Two agents that agree in two of the three parts, and never run together, leave the same files as one that was renamed. We take them for one, which keeps pins, and log it.
  One that changes two parts at once, with no tier folder left, leaves the same files as a new machine.
- **The order of commands that never met,** if the date was wrong. Commands that did meet need no date.
- **What a list says while it is out of sight.** One that comes after the start removes nothing from a folder that is in use by then, since the copy may have been staged again.
- **A disk of 0.2.0 that has never been mounted under this version,** while the folder beneath it is in use. A command for a version that only it has is answered with "not cached", and is not kept,
  since made-up digests must leave nothing. An `unpin` during a rollback does not reach the list either.
