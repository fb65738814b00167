# Late, slow and throttling registries

A registry that is down was provided for. One that answers slowly was not: each of the three drivers met slowness by giving it more work, and agents that gave up on it then read the same chunks.
All figures are from one shared machine whose 22 cores had a load of 100 and more, or from the simulator. So we compare processor time and requests, which do not depend on that.

## Agents that go alone

A blank agent must load after 30 s with no registry (promise 141), and cannot know whether it is one of one or of thousands.
The simulator played 400 of them in 25 racks, with 490 chunks, a link that needs 51.2 s and storage that needs 16. Its storage answers in the order asked. Each row adds to the one before, on one seed.

| etcd returns at | 33 s | 41 s | 50 s |
| --- | --: | --: | --: |
| as it was, on real machines | | 2.65 copies, 1.31 limits | |
| begin at a place drawn by lot; one read at a time; give up what is still queued 5 s after meeting | over 2 | 2.25, 1.07 | 2.65, 1.08 |
| rest after a slow read | 2.36, 1.08 | over 2 | 2.75, 1.06 |
| **a domain drops what a newcomer returns of its old grant, and reports what lands of it** | 1.19, 1.10 | 1.46, 1.09 | 1.75, 1.05 |

**The wrong guess** was that the waste came before the meeting. Over half came up to 35 s after it. Each lone agent brought a grant of six chunks into its domain, and gave it back when it proved to be no head.
The domain's planner then granted those chunks itself, unknown to the fleet's, though other domains had long held them. Resting gained nothing until that was mended. It cuts the second reads before the meeting from 28 a second to 11.

What is left is chance: of 400 first reads among 490 chunks, 129 are of a chunk that another has drawn. To keep to one slow read for 5 s after meeting, and not for 1, saves about 15 reads more.

- With `--early`, every agent first reads the small files. Where those were a whole chunk, the fleet read 1.77 copies in 1.13 limits.
- A registry that stays away keeps storage full, at about a copy every 16 s. Nothing on one agent can prevent that.
- The caution ends after 30 s. Slow reads may only show a far store, and one read at a time made a truly lone agent 20 times slower there.
- To wait 45 s instead of 30 would pass this case and no later one, and break promise 141.
- To drop all reads at the meeting would waste 0.62 copies at 40 s, by arithmetic, since most are nearly done.

An agent now also waits 30 s from the registry's last sign of life, and 50 s in all. A minute without a chunk would break promise 4.

## Kubernetes

| change | why |
| --- | --- |
| One list, from the server's cache. A watch that ends goes on from its revision | A list costs as much as the domain is large, and a consistent one decodes every ConfigMap of the namespace |
| A view is reported from the list, before the watch is granted | Most lists had been thrown away |
| To seat the senior takes no second list | In a cold start all members try that at once |
| Heartbeats have their own loop, and the first promises 15 s | A failed one cost a list, and 1,000 new agents sent 333 a second |
| A try may take three times what the last took, from 8 to 24 s. After a 429 the rest doubles | A request that is given up has cost the server the same |
| The pool goes only if no request has been answered meanwhile, and a 429's body is read | Each lost connection is a TLS handshake |
| Rivals for the pulse come at exponentially rising rates | With even turns, each pulse drew 150 conflicts |

What each request costs Kubernetes 1.34, in CPU-ms, beside 1,000 members of one domain:

| get | create | heartbeat | consistent list | list from the cache | the same in protobuf |
| --: | --: | --: | --: | --: | --: |
| 1.7 | 2.9 | 4.2 | 22.7, and 4.7 of etcd's | 9.3 | 8.8 |

So heartbeats every 3 s took 1.4 of the two cores by themselves. To join now costs about 18 ms and two handshakes, or 10 s of two cores for all.
We guessed that protobuf would make lists ten times cheaper, and [built it](late-registries-protobuf.patch) before we had measured. It is not kept, and was never run.

Not built: HTTP/2, and following only a domain's oldest members. So in one domain a cold start still sends each member every other's entry once.

## etcd

Renewals are sent every 3 s from the start, whatever has been answered. A request that is late no longer ends the session by itself: the agent tries the cheapest read on a new connection to each member,
and moves only if one of those is answered and its own still is not. So a pause of the whole etcd costs one read for each agent, where it cost a registration and three watches.

A first version put the clock into the stream of renewals. The connection's task owns that stream, so dead sessions went on renewing. Three tests of expiry showed it.

An agent chooses its leases' numbers, so it renews them before it has heard of their grant. Until then, an etcd that was 10 s late could not be joined. A longer lease would keep the dead beyond promise 202.

2,400 memberships in 150 domains, as threads of `--example stampede`, all joined one member of etcd within 5.7 s. It spent about 10 CPU-s on that, and then 0.6 cores while they idled: 800 renewals and 270 reads a second.
It was then stopped for 6 s. That cost 3,500 more reads, and no registration, lease or watch. The region itself, with its loads, was not played again.

## A directory

With 500 agents in a domain, a poll opened 500 entries, and now opens 25. See [S304](bugs/S304-directory-costs-the-square.md).
Cards in the files' names would spare the first reading too, but agents of 0.4.0 could not share such a directory.

## Cold starts on real agents

Each is one run, in which every blank agent loaded 2 MiB. These miss the goal of 1.5 copies with 1,000 agents, which [a quiet machine meets](#on-a-quiet-machine). The server was confined to two cores, but shared them with other work, and the fleet got 3 to 6 cores in all.

| registry | agents | cores that the server got | gave up on it | lists | copies | slowest, s |
| --- | --: | --: | --: | --: | --: | --: |
| Kubernetes, 5 s late | 200 in racks | 0.2, all that it needed | 0 | 202 | 1.00 | 29 |
| etcd, 5 s late | 200 in racks | 0.2, likewise | 0 | | 1.00 | 21 |
| Kubernetes | 1,000 in racks | 0.6 | 8 | 1,010 | 5.0 | 52 |
| Kubernetes | 500 in one domain | 0.3 | 0 | 523 | 39 | 82 |
| Kubernetes | 1,000 in one domain | 0.1, 0.4 and 0.4 | 900, 702 and 377 | 259 to 1,274 | 474, 132 and 526 | most timed out |
| etcd, 5 s late, before leases were renewed ahead of their grant | 1,000 in racks | 0.2 | not counted | | 370 | 8 timed out |

In the fourth row every agent had its view, and the copies came from agents that took their starved coordinator for paused. In the last, leases ran out while the agents and the delaying proxy were short of processor time.

In the third, the server spent 34 CPU-s. By the costs above, over a third of that went on 5,500 reads and 2,600 writes that are no part of joining, which we take to be mostly times of use.
Those should yield to agents that have yet to join, and do not.

### On a quiet machine

These are of 5b56cb7c, on 32 cores that ran nothing else and were at most half busy. 1,000 blank agents started in one instant, and each loaded 2 MiB. Every load succeeded, and **each run read 1.00 copies.**

| registry | domains | lists | answers of 429, at least | median, s | slowest, s |
| --- | --- | --: | --: | --: | --: |
| Kubernetes with two cores | one | 1,011 | 3,365 | 8.8 | 27.2 |
| the same again | one | 1,011 | 2,509 | 5.6 | 21.7 |
| Kubernetes with two cores | racks of 16 | 1,005 | 2,431 | 5.7 | 11.9 |
| Kubernetes, 5 s late | racks of 16 | 1,004 | 67 | 29.7 | 35.9 |
| Kubernetes, 5 s late | one | 1,002 | 1,380 | 31.7 | 32.9 |
| etcd, 5 s late | racks of 16 | | | 19.6 | 20.6 |

Later runs, on builds of the same day, all read 1.00 copies too:

| Kubernetes | domains | medians, s | slowest, s |
| --- | --- | --- | --- |
| two cores | one | 8.3, 9.2, 8.3 | 45, 46, 27 |
| two cores, and 5 s late | one | 42 | 43 |
| one core | racks of 16 | 13 | 25 |
| two cores, with [S403](bugs/S403-throttled-agents-are-swept.md) mended | one | 33, 25, 5.8, 26, 6.9 | 34, 26, 33, 26, 23 |

In three of the last five runs the whole fleet was late together. That was not traced. It is hardly the mend's doing, which changes nothing before a member has been silent for 10 s.
A directory was not tried.
