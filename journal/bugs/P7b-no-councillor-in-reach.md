# P7b. Domains that reach neither etcd nor any councillor read a copy each
Status: open

**How it showed.** In the simulator, four racks that are cut off together read several copies where one would do. Promise 5 holds, but many such racks are a stampede.

**Cause.** Beyond twenty domains, most agents know only [the council](../control-plane.md#the-council), and so cannot find each other without it.
Agents that have never seen etcd, or have lost their state while it is down, know nobody, and each reads storage.

**What no fix can avoid.** Agents find each other only through etcd or what they remember, so one that has neither is alone. And any two domains may be
cut off together, so of every pair one must know the other beforehand. That is half of domains² entries, whoever carries them.

**Attempt.** The holder of every seat follows all seats, as councillors do (`has_seat ||` in `widest_office`). The four racks then read 1.0 copies.
But with a real etcd, and all agents joining at once on a busy machine (`--example stampede`, four runs each):

| agents, domains | MB that etcd sent: as it is | with the change | runs in which an agent gave up on etcd: as it is | with the change |
| --- | --: | --: | --: | --: |
| 400, 150 | 1.4 to 1.5 | 2.7 to 2.9 | 0 of 4 | 0 of 4 |
| 1,200, 600 | 4.8 to 9.0 | 11 to 64, before the run was cut short | 0 of 4 | 4 of 4 |

An agent that gives up on etcd at its first start knows nobody. So in a large fleet the change brings on the stampede that it should prevent, and
with no partition. It is not kept. Racks that are likely to be cut off together can be named as a site, which has a council of its own.

**Test.** `testing/sim/tests/sim/thrift.rs::domains_that_are_cut_off_from_etcd_and_the_whole_council_read_one_copy_between_them`, which is expected to fail.

**Cost.** None.

**Review.** The test was run, and fails for its stated reason. The attempt and its figures were only read. They rule out having etcd tell every seat of every other, but not every cure:
a fleet planner hears from all domains, and could hand them that list at no cost to etcd. That would help only after a first load, and has not been tried.
