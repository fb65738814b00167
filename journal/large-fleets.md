# Running a large fleet

## The problem

After `kill -9` of one agent, `status`, `ls --fleet` and `evict --fleet` failed, and so did a `prefetch` of 0.9 MB, after a minute. A fleet of 2,400 would seldom see a 0.
Targets were only racks and names. And once a load had ended, nothing was left of it but one line in a log: to explain one took merging four logs.

## A share

It is judged by the command, from the answers that it already had, so agents know nothing of it. A rollout to a share of the nodes was weighed, and left to labels, since
agents would have to agree on which share. The default stays at all nodes, or `evict` could exit with 0 past a copy. [Forgetting](who-must-answer.md#ten-minutes-were-a-wrong-answer-too) has its own entry.

## Labels

| where they live | outcome |
| --- | --- |
| Only in the agent, which is asked | Weighed. A dead node's labels would be unknown, so it would fail every selection or none. |
| In etcd, set by a command | Weighed. etcd may be emptied at any time, and an operator's labels cannot be recomputed. |
| In the member's entry | Weighed. Every mate watches those, and a mass start lists them all at once. |
| **A flag of the agent, written in the key that keeps it known** | Built. It costs no further write, and only commands read it. |

Our first build took unknown labels for none. Its own test then saw `evict --select pool!=a` evict from such a node, although the command failed. No selector now chooses one.
An agent of 0.2.0 ignores a field that it does not know, and so would have evicted from the whole fleet. The client therefore first makes a request that such an agent refuses.

## The record of loads

| question | built | weighed, and not built |
| --- | --- | --- |
| Where is it kept? | On each node, and gathered as `status` is. | In etcd, which would take 2,400 writes at the worst moment. |
| What samples a load? | The speedometer's own look, five times a second. | A hook for each chunk. |
| How is a frozen agent told from a slow link? | A timer of one second, whose gaps are pauses. Whoever runs first after one notes it. | Gaps between samples, which miss a freeze in the queue, or before the request was read. |
| Which records go? | The oldest of the commonest size. | The oldest: 128 adapters would push out the restart. |
| When is the engine ready? | When its health check says so, by `--ready-url` or its pod. | When it listens on a port: vLLM's workers do so long before, and llama.cpp before it loads. |
| What is a restart? | A burst among each node's last eight loads. | An id that the operator gives, which an outage would not have. |

## Measured

The machine had a load of 100 to 180 on 32 cores, and the build was only lightly optimized. Each agent had 128 made-up records, and told the most that it may: 16.

| | three runs (s) |
| --- | --- |
| `history`, from 144 real agents in 8 domains | 0.62, 0.62, 0.64 |
| `history --timeline`, given those answers 2,400 times by a stand-in agent (22.5 MB) | 0.34, 0.35, 0.33 |

It has not been run on 2,400 real agents. What recording costs a load was not measured: it is a timer each second, and a small write at each start and end, and every 10 s between.

We first took whatever the relay had not counted for bytes from the node's own tiers. Under a load of 150, the test saw a cold node with one such chunk:
it was in the tier before the relay had counted it. The loader now says how much must be fetched.

## A separate review

- **`volumes.readPods` is now off.** RBAC cannot limit that right to one node's pods, so any node could have read every environment in the cluster, for one column of `history`.
  The plug-in stops asking about a pod once it is refused.
- **Every listing called every agent that had ever left,** 1,024 at a time and for 3 s each. An autoscaler that forgets none would have made that half a minute at 10,000.
  Now 64 are called, for half a second. The rest still count. Letting them expire would bring back the `evict` that misses a returning node.
- **Recording** 300 loads in 63 s made 60 writes of at most 53 kB, and none in the idle 12 s after. Its CPU was not measured.
- Shares, `--select` and `forget` held on eight agents, one of them killed. The guard and the rules for a restart and an adapter were read, and their tests run, but no kubelet was started.
- The test of a slow and a frozen node passed twelve times with up to two copies on a core. With eight on one core it needs 95 s or more.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Labels**

- To change its labels, restart the agent. It then follows the rollouts and orders that select it, but for orders that it has [overridden since](../docs/concepts/registry.md#the-desired-state).

**Why was that restart slow?**

`chainload history` shows the fleet's last restart, and `--timeline` draws it. Here one of six nodes was frozen, and another had a slow link:

```console
$ chainload history --timeline
Began at 2027-01-08T14:11:15Z, 11s ago, and took 10.6 s. Nodes: 6.

VERSION             SIZE    LOADS  FROM STORAGE  LAST BYTE (s: median / 99% / worst)  ENGINE READY
llama@d9b8a29ab099  8.0 MB  6      9.1 MB        5.1 / 10.5 / 10.5                    -

SLOWEST   MODEL  ASKED   WAITED  WHY
node-1-2  llama  +0.0 s  10.5 s  its agent was frozen or starved (8.4 s)
node-0-2  llama  +0.0 s  10.5 s  waited for storage to answer (5.0 s); got 1.7 MB/s, mostly from its domain; peers found it silent, slow
node-1-0  llama  +0.0 s  5.1 s   waited 2.1 s for the manifest
…

RANK  NODE      0 s                                                               10.6 s
1     node-1-2  !!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!...============
2     node-0-2  .....!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!!..=======!!!!!!!!!!==============
3     node-1-0  ...............!!!!!!..=============
…
. no byte yet   q queued   = loading   ! stalled   - engine starting   | ready   x failed
```

It lists twelve servers: first those whose load failed or is still going, and then the slowest. WHY is where a server lost the most time against the median load of its version.
The timeline adds a sample of the rest. A node that does not answer is named too, and the exit code is then 1, as for `status`. `--json` has every node, with its records.

| word | meaning |
| --- | --- |
| the last restart | The latest burst of loads. One ends when no load has begun for a minute, or when most of its nodes start again. A burst with under a tenth of the nodes of the largest is passed over. `--since 10m` shows the loads of that time instead. |
| WAITED | From the server's request to its last byte, or to its engine's first answer if that is known. If its agent was frozen just before, that counts too, back to the start of the restart. |
| ENGINE READY | Give `run` the engine's health check, as in `--ready-url http://127.0.0.1:8000/health`. For a volume, it is when the pod became ready, if the chart has [`volumes.readPods=true`](../docs/start/deploying.md). Other programs can [tell the agent](../docs/reference/socket-protocol.md) themselves. |
| `NAME@?` | A server waits, or waited in vain, for the store to say what its tag or short digest stands for. In JSON the digest is all zeros. If the store then answers, that wait counts as one for the manifest. |
| adapters | A load with under a tenth of the size of a version in use on its node is left out, unless it came along with that version and ended last. `chainload history NAME` shows any one model. |

Each agent keeps 128 records in `loads.json` in its `--state-dir`, and tells its latest eight. Adapters do not push a model's records out, and a prefetch leaves none.
A record has the time spent on the manifest and in the queue, the first and last byte, the bytes by source, the eight longest stalls, and the peers that the node found slow.
A crash loses at most the last second's loads, and a load that resumes stays one record.

Durations go by each node's own clock. ASKED and the timeline compare clocks, so run NTP; one that is over 30 s off is corrected roughly.
A reader's wait for an agent that has not started yet is not seen, and shows as a late ASKED.
