# Listing and withdrawing versions across the fleet

To learn who held a version, or to withdraw a bad one, an operator had to log in to every node. Nothing here was decided by
timing; the listing has not been timed on 2,400 agents.

## The listing is a status

`ls --fleet` is the question that `status` already asks, through one agent in each domain, with a flag that adds each node's
versions. Always sending them would have been simpler. But a version is about 200 bytes of JSON and a status about 1,000, so nodes that keep hundreds of
adapters would have slowed the one command that is needed in a hurry. Lease holders are left out: naming them reads the kernel's whole table of locks.

## Commands go straight to each node

| option | why not |
| --- | --- |
| A record in etcd, like a rollout | It would reach nodes that are down. But it would also act hours later, on a version that has since been wanted again, and whoever can write to etcd could evict. |
| Through a spokesman, like `status` | A silent spokesman is replaced by the next. One that was only paused would then pass the command on a second time, whenever it woke. |
| **One connection to each node, and no retry** | Chosen. It costs a handshake for each node, 1,024 at a time, for a command that is given once. |

A command is sent only after the handshake, so a node that was paused beforehand never sees it. One that stops between the handshake and its answer may
still act, which is why "not answering" claims nothing and fails the command.

The first draft of `evict` asked only the cache. A load that is queued for space has nothing there, so the node would have said
"not cached" and then loaded the version. It now counts as loading. A dry run shares that check with the real command.
