# Members and the record in the Kubernetes API

Managed Kubernetes has no etcd to offer, so the chart needed one that somebody else ran. The API server has no leases that expire and no transactions, and it is shared:
the aim was under 20 requests a second from 200 idle agents.

## Who is alive?

| option | cost at 200 agents | verdict |
| --- | --- | --- |
| Pods' readiness | no requests | A dead node's pod stays ready for 40 s or more, an agent outside a pod has none, and every status change of a pod reaches every watcher. |
| A Lease each, renewed every 3 s as in etcd | 67 requests a second | Too many. |
| A Lease each, watched by its domain | 13 requests, but 2,700 events a second in one domain | The server's work grows with the square of a domain. |
| Each agent checks its neighbour's Lease | 27 requests a second | Too many, and a dead rack unravels one agent at a time. |
| **Heartbeats that nobody watches, and one sweeper** | 15.3 requests a second, measured | Chosen. |

All but the last are sums, and were not built. The sweeper compares revisions by its own clock, and forgets them whenever its session fails, so an outage expires nobody.
It is chosen by writing one object, the pulse. Everyone hears that, so it also proves a watch alive, and carries the fleet's size, from which the heartbeats' period follows.

## Seats

A second object for each seat would need a transaction to go with its member. Instead the member's label changes from its domain's hash to `everyone`, and one selector,
`in (everyone, OURS)`, serves the whole watch. There is no council: a member changes twice in its life, so to hear of every seat costs little. That was not measured beyond 200 agents.
Seniority is the order of `resourceVersion`s, which are numbers in every server that uses etcd.

Custom resources would have read better, but need a cluster-wide definition that Helm never upgrades.

## Measured

200 agents as processes, in ten domains, with Kubernetes 1.34 and etcd 3.4 on one busy machine of 32 cores: one run, of a debug build, with models of 2 MiB.
All had registered after 0.9 s, and had staged a model after 2.2 s, from one read of storage. They then made 17.6 requests a second, the server's own included.
With the server killed, all 200 loaded a second model in 1.4 s, again from one read. In the test, 200 members of one domain in one process see each other after 4.0 s.

## The chart's defaults

| problem | chosen | rejected |
| --- | --- | --- |
| The secret | A hook that creates it unless it exists. | `lookup` with a random default: Argo CD cannot look up, and would overwrite an operator's secret at each sync. |
| The tier's size | A third of the smallest chosen node, kept across upgrades. | Each agent sizing its own: only the pod's request reserves the tier, and a DaemonSet has one. Sizing for the largest node: its pods would preempt on smaller ones, or stay pending and hold up upgrades. |
| `models` | A hook after each install or upgrade, whose failure Helm reports. | Each agent applying the list at its start: an old pod that restarts would bring an old list back. |

The cost of the second: without a `nodeSelector`, one small system node makes every tier small. The install's notes print the size.

## Wrong guesses

- The pulse at first held only the count. The server drops a write that changes nothing, so every watch seemed silent, sessions began again, and nobody ever expired.
- `kube` repeats a request after 429, 503 and 504 by default. A repeated write can conflict with itself, which the record would take for "surely not written". That is off.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/registry.md) leaves out.

**The Kubernetes API**

| object | holds |
| --- | --- |
| ConfigMap `FLEET-agent-HASH` | A member. The oldest is the most senior, and is relabelled once as its domain's seat. |
| Lease `FLEET-agent-HASH` | Its heartbeat and labels. It stays for ten minutes after the member, or longer if the sweeper changes. |
| ConfigMap `FLEET-pulse` | The fleet's size. Whoever writes it, every 3 s, is the *sweeper*, and deletes the members whose heartbeats are 10 s late. |
| ConfigMap `FLEET-record` | [The record](../docs/concepts/registry.md#the-desired-state). |
| ConfigMaps `FLEET-uses-DIGIT` | When each version was last used, for `gc`. They hold about 200,000 versions. |

Each agent has one watch, on its own domain, every seat, the pulse and the record. Nobody watches heartbeats. They come every 3 s up to 42 agents, and every 15 s from 197 on.
So 200 idle agents make about 16 requests a second between them, and each further one adds less than a kubelet does.

| when | then |
| --- | --- |
| an agent dies | It leaves within about 20 s in a small fleet, and 30 s in a large one. If it was the sweeper, that takes 12 s more. No clock need be right. |
| the API server is down or silent | Agents notice within 20 s, keep their peers, and try again at least every 4 s. That time counts against no member. |
| an agent starts meanwhile | It uses the peers that it remembers, as with etcd. |
| the objects are deleted, or the cluster is restored | Agents register again, and [put back](../docs/concepts/registry.md#when-the-registry-loses-data) the record. |
