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
