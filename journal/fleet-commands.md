# Listing and withdrawing versions across the fleet

To learn who held a version, or to withdraw a bad one, an operator had to log in to every node. [The times for 2,400 agents](control-plane.md#2400-agents-on-nine-machines)
are with those of `status`.

## The listing is a status

`ls --fleet` is the question that `status` already asks, through one agent in each domain, with a flag that adds each node's
versions. Always sending them would have been simpler. But a version is about 200 bytes of JSON and a status about 1,000, so nodes that keep hundreds of
adapters would have slowed the one command that is needed in a hurry. Lease holders are left out: naming them reads the kernel's whole table of locks.

## Commands go straight to each node

| option | why not |
| --- | --- |
| A record in etcd, like a rollout | It would reach nodes that are down. But it would also act hours later, on a version that has since been wanted again, and whoever can write to etcd could evict. |
| Through a spokesman, like `status` | A silent spokesman is replaced by the next. One that was only paused would then pass the command on a second time, whenever it woke. |
| **Straight to each node, and never told twice** | Chosen. It costs a handshake for each node, 1,024 at a time, for a command that is given once. |

A command is sent only after the handshake, so a node that was paused beforehand never sees it. One that stops between the handshake and its answer may
still act, which is why "not answering" claims nothing and fails the command.

The first draft of `evict` asked only the cache. A load that is queued for space has nothing there, so the node would have said
"not cached" and then loaded the version. It now counts as loading. A dry run shares that check with the real command.

## On 2,400 agents

An idle fleet took 3.2 s, probably all of it on the asker's link of 0.625 MB/s: that is 830 bytes a call. Two things went wrong.

**Healthy nodes were called silent.** While all were loading, 1,024 handshakes at once made some too late. A node that has not picked up has not been told, so
it is now called a second time. That doubles the wait for a frozen one. These nodes were left untold by `pin`, `unpin` and `evict`, in that order:

| one call | two calls |
| --- | --- |
| 122, 169, 53; 94, 54, 69; 15, 0, 0; 1, 6, 0 | 6, 0, 1; 0, 0, 0 |

Those are the six loads of the other page, where only the last two after the change had the second call. One call also did better as they went, so the gain is less certain than it looks.

**`evict` exited with 0 after reaching 2,053 nodes.** etcd had been starved of CPU and had let leases run out, and the rest had yet to register again. Now a command fails if
the asked agent is not listed itself, or lost its own lease within 30 s. That cannot notice a fault that spared the asker, so the count of nodes is still worth a look.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Seeing and withdrawing versions**

- With targets, `pin`, `unpin` and `evict` write an order in [the fleet's record](../docs/concepts/registry.md#the-desired-state). Each node carries it out once, as soon as it can, also one that joins later, unless it has refused it.
  A later order, `prefetch` or local `pin` or `unpin` overrides it, and so does a later load for an eviction that had yet to reach its node. A `pin` of a version that no target has is not recorded.
- A command exits with 0 once it is recorded and every registered target has obeyed. It names those that [have lately left](../docs/concepts/registry.md#who-is-the-fleet), and claims nothing of them.
  Otherwise the code is 76 if copies were leased, pinned or loading, 66 if there was nothing to pin, 74 if a node's `pin` or `unpin` is unconfirmed, and 1 if the registry or a node failed, a name matched no running node, or the list of nodes is in doubt.
- `ls` and `status` print what they have, and then exit with 1 for the same causes (`silent` and `registry_error` in JSON). An absent agent is only named.
  Plain `ls`, and either with `--nodes` and only this node's name, need no etcd. `status --watch` only warns.
- `CHAINLOAD_DOMAINS`, `CHAINLOAD_NODES` and `CHAINLOAD_SELECT` count as the flags. `--fleet` refuses to go with any of them.
- `ls --json` names the nodes behind every count.

**Scripts**

`CHAINLOAD_JSON` sets that flag only for listings, `doctor` and `gc`.

`pin`, `unpin`, `evict`, `ls`, `doctor` and `tag` take `NAME:TAG` for a version, as `run` and `prefetch` do. They look it up once, so a pin does not move with its tag, unless it is [declared](../docs/guides/operating.md#keeping-models-warm).
