# Putting back what etcd loses

A missing key meant both "forgotten" and "lost", so agents guessed whether there had been a loss. Each guess failed in one direction:
[F5](bugs/F5-evict-passes-over-a-node.md), [F10](bugs/F10-paused-agent-undoes-forget.md) and [F12](bugs/F12-etcd-loses-rollouts.md).
Now any two records have an order, and the later wins. Only the chosen options were built. Their load on a large fleet's etcd was not measured.

| option for the roster | outcome |
| --- | --- |
| Detect more kinds of loss | A restore with a raised revision leaves no sign. |
| A bare tombstone | A backup brings back one whose node has since returned, and loses a later one. |
| Order by etcd's revisions | They begin again in an emptied etcd. |
| **Each registration begins a life, dated by that node's own clock, and `forget` ends that life** | Chosen. No two clocks are compared. |

| option for telling a successor | outcome |
| --- | --- |
| A random id in the state folder | A container with no lasting state would need `forget` at each new address. |
| **The machine and the socket's path** | Chosen. An agent that has met its namesake adds a random number, since the two may be clones. |

| option for rollouts | outcome |
| --- | --- |
| Treat etcd as the only record | A withdrawn version comes back though every agent knows better. |
| Put back each missing rollout | An agent that missed a cancellation undoes it. |
| Count the changes | A change that was made to a fresh restore has a low count, and would be undone. |
| Put the whole list back if etcd's is earlier by both count and date | Built, and replaced. It left lists that had gone separate ways ([F12a](bugs/F12a-change-before-the-repair.md)), and missed each end that wrote no count ([F12b](bugs/F12b-restore-still-revives-a-rollout.md)). |
| A tombstone for each cancellation | A full etcd takes none, and 55530738 writes none. |
| A counter for each writer | Each agent that ever started a rollout leaves one, and 55530738's rollouts have no writer. |
| **A log of starts** | Chosen. |

## A log of starts

One key lists the rollouts that have been started. One that is in the log and not in etcd has ended, however that came about. One that is in neither was lost.
So two lists are joined rollout by rollout, and the date decides only between two starts for one place that never met.

- The log names the last 256 ended rollouts, and keeps the time before which all unnamed ones have ended. Without that time, an agent that had been off for long would revive one, with no fault in etcd.
- One watch brings both the log and the rollouts. With two, a start could be seen in the log first, and be taken for ended.
- Agents add the rollouts of earlier builds to the log. The first draft also took an unlogged rollout that vanished for ended. The property test refuted that in 39 cases:
  a repair is cut short before it writes the log, and etcd is lost again. Such a rollout is now only forgotten.
- The second draft listed all rollouts before a cancellation, and so failed while etcd compacted. It now reads only the log.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/registry.md) leaves out.

**When the registry loses data**

Within seconds of reaching a registry that is empty or old, each agent puts back what it knows, and keeps what was changed there meanwhile. So emptying the registry ends nothing: use `prefetch --cancel`.
Every node that obeyed a command has it in its copy, as has the agent that was asked. Until one of those is back, a node that was absent for the command, or is new, follows the backup.

If none of its `--etcd` URLs stays, an agent brings its copy only to a backup that was taken while it had its former URLs. It never brings a drill's changes to the original.
Likewise with none of its former secrets, it brings its copy only to the fleet that it came from.

**Backups**

| | back up | restore |
| --- | --- | --- |
| etcd | `etcdctl snapshot save FILE` | Stop etcd, run `etcdctl snapshot restore FILE` with its member's flags, and start it. Or start it empty, at the same URLs. |
| A node's `--disk-dir` | `cp -a` or `tar`, best with `--sparse`, at any time | Stop the agent, put the folder back, and start it. |

Do not replace a node's state folder with a backup unless it is lost, since [its list of pins](../docs/concepts/tiers.md#the-state-directory) is how a restored node knows of later commands.
A restored node drops the copies that were evicted since, keeps its later pins, and reads each copy through before that counts as staged.

**Rollouts**

The first agent of this release takes over the rollouts of 0.3.0 and earlier, and each later one adds what it remembers. They last for the time that they had left, and those that had ended stay so.
