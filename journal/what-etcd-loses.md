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
| **Put the whole list back if etcd's is earlier by both count and date** | Chosen. Lists that have gone separate ways are left alone: [F12a](bugs/F12a-change-before-the-repair.md). |
