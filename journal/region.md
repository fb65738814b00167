# A region comes back

**State.** 2,400 real agents first collapsed, and then took 71 to 138 s. The slowest now waits 61.6 to 62.3 s for a goal of 63, and with faults 64.0 to 70.3 s for a goal of 72.
Arrivals over 50 s still miss, at 1.19 and 1.22 floors, and the planner needs up to 0.9 cores for a goal of a half. No reader got a wrong byte in any run.

## The method

[The rig](../testing/machines/README.md) plays [`region`](../testing/machines/scenarios/region.toml) and [`region-faults`](../testing/machines/scenarios/region-faults.toml).
Bytes and rates are at 1/10,000, and times are true. Agents encrypt, start with their loads, and remember nobody. A server waits for its model and both of its adapters.
Every reader checks SHA-256 against the source. Builds are releases without LTO.

[The floors](../testing/machines/floors.py) count only the models' bytes. The slowest's is 55 s of storage, or 51 s when servers arrive over 50 s.
The median's is 12 s, in which storage could serve the cheapest half of the servers. Adapters take storage another 1.7 s, which no floor counts.

What the scale distorts:
- Manifests, handshakes and messages do not shrink. Chunks are 32 KiB, so a manifest takes 128 times its true share of storage. A real bucket would feel the stampede below far less.
- About 75 agents share a machine and its address. Allowances that go by address are shared too.
- An agent's CPU includes the kernel's work to carry its packets through the rig's links. The kernel had about two fifths of the planner's samples when there were adapters.
- The machines are virtual, are joined by tunnels, and may differ in speed by a factor of two. Each group of runs had new ones.

## The question for many machines

Do 2,400 agents with 520 versions load within 1.15 floors when each has processor time to spare, and does one planner keep up with over 200 racks?

One machine cannot say. With 1,000 agents and 208 adapters, at two fifths of the bytes and with the largest model whole, nearly all of 32 cores were busy for over four minutes.
None of three runs ended or left a record, nor did one of 0.2.0. 145 agents use 4.3 cores even with few bytes, so 2,400 need 70 before they relay anything.
We took 32 machines of 8 cores, and four small ones for storage and etcd. The median one was 43 to 55% busy.

Further questions for those machines: which of the mends ends the collapse, and where does the planner's time go while servers arrive over 50 s?

And with [trunks](trunks.md): does one planner now keep up with 2,400 agents, with and without faults, and what is left on its thread? One machine still cannot hold them. Can the long wait for a late planner go? Do the later mends gain anything at this size?

## The collapse

On 57ec1df9, with no fault and the largest model whole, 243 of 7,200 loads ended in 110 s, all of them adapters. The logs show three steps.

1. Over 5,000 lines reach the fleet's planner in a few seconds. It is 700 ms late, so each version moves to the next councillor, who is then late. After 20 s there were 90 planners.
2. Nobody has spread the manifests. At 5 s every loader asks storage unbidden: 1,500 reads in that second, against about 60 before.
3. Reads time out, so every version doubles its recruits up to the whole fleet. An agent chose a planner 900 times.

The rig's bucket was then a Python server, which the stampede overwhelmed, so that run is not the product's fault alone. nginx now makes the delays.
We did not run the unmended build again, but the second and fifth rows below show the same stampede.

## What we tried

These are single runs of trial builds with no faults, on seed 0 unless one is named. We cut the failing ones short.

| | slowest, s | loads unfinished | manifests read, MB | fleet planners at the end |
| --- | --: | --: | --: | --: |
| no mend, and no adapters (the floor is 53 s) | 62.5 | 0 | 6 | 1 |
| each version has its own order of councillors | over 80 | 2,922 | 133 | 287 |
| that, with a stagger and at most four recruits | over 75 | 1,132 | 39 | 17 |
| the stagger, four recruits, and four threads | over 75 | 3,133 | 68 | 261 |
| only keep a late planner | over 85 | 2,106 | 118 | 6 |
| **all five mends** | 66.0 | 0 | 4 | 1 |
| the same with faults | 66.1 | 0 | 3 | 1 |
| all five, seed 12, on the next section's machines | 89.9 | 0 | 5 | 2 |
| 4731146d, seed 12 | 137.7 | 0 | 22 | 3 |
| that, with [a wait of 25 s](longer-wait.patch) for every councillor | 74.8 | 0 | 6 | 1 |

The five mends are these. All but the last apply from 17 racks.
- A late fleet planner is kept, for 5 s of silence or 10 s for a first answer, even if it stands aside. It gives its followers 2 s.
- Each loader adds up to 20 s before it asks storage for a manifest unbidden.
- Recruits double every 20 s, and not twice a second.
- 200 racks get a new plan at most twice a second.
- Beyond 32 versions, those that an agent only plans tick less often.

So neither keeping the planner nor the stagger is enough by itself. What each of the last three gains was not measured.
Keeping the planner [costs time under faults, and can break promise 6](successions.md).

**Wrong guesses.** We expected more planners or threads to be enough, but each change of planner costs thousands of handshakes, and the changes went on.
We also took the two runs of 66 s for a cure. They shared a seed and their machines, and no later run was as good.

## The runs before trunks

They are of 4731146d, which has the five mends and waits long for only one councillor. Runs with and without faults took turns, and none was repeated.
Since then, 88e1d1af keeps a late planner only where there are many versions.

| | seed | slowest, s | floors | median, s | copies | planner, CPU-s | etcd's busiest member, CPU-s | fleet planners at the end |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| no faults | 11 | 72.9 | 1.33 | 58.4 | 1.02 | 48 | 48 | 2 |
| | 12 | 137.7 | 2.50 | 92.1 | 2.09 | 97 | 85 | 3 |
| | 13 | 75.8 | 1.38 | 64.6 | 1.04 | 47 | 44 | 2 |
| faults | 11 | 1,027 loads unfinished at 150 | | | 2.27 | 112 | 83 | 13 |
| | 12 | 109.9 | 2.00 | 78.4 | 1.66 | 77 | 60 | 4 |
| | 13 | 139.7 | 2.54 | 97.2 | 1.94 | 92 | 78 | 5 |

In its busiest 5 s the planner used 0.91 to 0.96 cores, which is all that a thread has, and a member of etcd 1.4 to 2.1. Without faults no rack read a chunk twice.

- **Every run loses its start.** Storage gave a quarter to three fifths of its rate for the first 15 s, while the planner answered calls. That alone is a miss.
- **The bad runs split.** In three of the four that we looked at, versions began to move to a second councillor after 11 to 12 s, and in the other after 6 s. We infer that the 10 s ran out.
  Several planners then remained, and storage was read about twice. Why they did not merge was not traced.
- **What the faults cost is not shown.** All three of those runs were already behind before the first fault, at 8 s.
- **The longer wait** kept one planner in its one run. It ran with no faults and not in the simulator, and a frozen planner would cost up to 25 s, so it is only a patch here.

## Arriving over 50 s

Two runs of the trial build with all five mends, and none with faults. On seed 0 the slowest waited 89.4 s and the median 30.6 s, with 1.09 copies.
On seed 1, eleven loads were unfinished at 100 s, the median was 44.9 s, and there were 1.60 copies.

An adapter that was asked for in the first 20 s mostly took a second, and a late one up to 50 s. 10,574 of 12,911 joins to the fleet's planner were for adapters, against about 4,000
when all arrive together. We infer that each latecomer has every holder's rack summoned again. The planner's thread was nearly full at 42 to 50 s, and no function had over 5% of it.

Those machines cost 298 core-hours. 62 went on four runs in a row whose start was set too early, so `--start` is now only the earliest time.

## With trunks

[Trunks](trunks.md) turned over 5,000 handshakes into a few for each rack. These are single runs of trial builds, with frame pointers, on three sets of 32 machines. The first row, and the third, ran under a profiler.
**Runs of one build differ by up to 4 s,** so only the first two steps are surely gains. For the others we went by what storage's log and the profile showed.

| each row adds to the last | seed | slowest, s | median, s | planner, CPU-s | with faults: seed, slowest | over 50 s: slowest, median |
| --- | --: | --: | --: | --: | --- | --- |
| trunks | 12 | 66.5 | 53.5 | 41 | 11, 78.4 | 62.1, 22.3 |
| adapters leave the models their readers, and the largest has fewer | 12 | 64.8 | 34.5 | 39 | | |
| beats once a second, and a planner lets its news add up | 12 | 65.0 | 37.1 | 34 | 12, 68.5 | |
| adapters count for a quarter of the readers, and lines are smaller | 21 | 62.5 | 36.4 | 33 | | |
| a version starts with few readers, and few holders are summoned | 21 | 62.2 | 36.5 | 29 | 22, 62.9 | 64.5, 15.8 |

- **Adapters took every reader.** Each version has one, so for 19 s no model had a second, and storage gave three quarters of its rate. Our first mend left adapters out only while they outnumbered the readers.
  The models then lost their readers again as the last 30 adapters ended, so the rule is now smooth. [More nodes may read](bugs/P7e-a-reader-for-each-version.md) than the flag says, from 9 small versions and not only from 33.
- **The median** waited for the largest model, which had 22 of 32 readers. Beyond a third, a version now bids as if it had a quarter of its servers. To share by servers for each byte would be better here,
  but on paper it starves a popular model whose links are the limit. An outside check of twenty models, which is that case, still took 56.3 s with a median of 30.3.
- **Each version began with the whole budget,** until the index had told it its share. Up to 156 nodes read in one second, and storage then gave half of its rate for about 5 s.
  That mend also cut manifests from 4 MB to 1, which is worth 0.8 s here and nothing at full size.
- **In the run of 78.4 s a fault struck the planner itself.** Its followers kept it until 22 s, and two others then took turns. Storage gave a third of its rate for 5 s, and 1.11 copies.

### What lost

| tried | slowest, s | what it showed |
| --- | --: | --- |
| [Three more threads](planner-threads.patch) for versions beyond 32 | 67.4 | The planner used 1.4 cores, answered later, and gave 7,500 verdicts where one thread gave none. Not traced. |
| No long wait for a late planner | 63.4, 64.5, 67.6 | Nothing collapses now. But two of the runs changed planner, and the last, which also had the next row's changes, ended with three. So a planner is still kept, but only while it is short of CPU. |
| [A roll call that makes no allowance](hasty-planner.patch) for the planner's own lateness, and heads that leave a slice before its last reads land | 66.9 | Neither the start nor the end was shorter. |
| that, with grants twice as large while the planner lags | 63.0 | The same build without any of them took 62.5. |

**Wrong guesses.** We expected the planner to take itself for jammed, which would stretch every roll call to 10 s. A trace of three runs showed that it never did.
We also hoped for a hot spot. In the first 13 s the allocator has a seventh of the thread, roll calls of seats that are still starting a sixth, and system calls a seventh. Handshakes no longer show.

## The final runs

They are of b8f02d8f, on one new set of machines, with the seeds that had missed before. Without faults it took turns with 55530738, which is from just before trunks. No run was repeated, and all 7,200 loads of each were right.

| | seed | slowest, s | floors | median, s | copies | planner: CPU-s, cores | etcd's busiest: CPU-s, cores | fleet planners at the end |
| --- | --: | --: | --: | --: | --: | --- | --- | --: |
| no faults | 11 | 61.6 | 1.12 | 31.2 | 1.003 | 32, 0.82 | 38, 1.5 | 1 |
| | 12 | 62.3 | 1.13 | 32.0 | 1.005 | 30, 0.87 | 37, 1.4 | 1 |
| | 13 | 61.6 | 1.12 | 32.8 | 1.003 | 31, 0.87 | 33, 1.5 | 1 |
| | 14 | 61.8 | 1.12 | 32.4 | 1.007 | 30, 0.79 | 33, 1.5 | 1 |
| no faults, 55530738 | 11 | 70.6 | 1.28 | 55.3 | 1.020 | 45, 0.96 | 44, 1.5 | 2 |
| | 12 | 73.1 | 1.33 | 58.6 | 1.026 | 45, 0.93 | 42, 1.4 | 1 |
| | 13 | 85.6 | 1.56 | 66.0 | 1.156 | 59, 0.93 | 53, 1.5 | 4 |
| faults | 11 | 70.3 | 1.28 | 39.0 | 1.006 | 47, 0.88 | 42, 1.8 | 1 |
| | 12 | 65.7 | 1.20 | 37.7 | 1.009 | 43, 0.86 | 42, 1.7 | 1 |
| | 13 | 64.0 | 1.16 | 32.3 | 1.009 | 38, 0.77 | 42, 1.5 | 1 |
| over 50 s | 0 | 60.3 | **1.19** | 12.7 | 1.008 | 44, 0.88 | 32, 0.7 | 1 |
| | 1 | 62.2 | **1.22** | 13.6 | 1.006 | 45, 0.90 | 32, 0.7 | 1 |

The older build did far better here than on its first machines, so its 138 s overstates what trunks gain. No rack read a chunk twice.
The two slower runs with faults lost most of their time in the first 10 s, though the first fault comes at 8 s.
Seed 14 was meant to freeze the planner, but our script never found it, so that is a run with no fault. All the runs since trunks cost 253 core-hours.

## What remains

1. Strike the fleet's planner at this size. Which agent plans is not drawn by the seed, so only one trial did, by chance. Arrivals over 50 s have not run with faults either.
2. [One election and one line](one-control-plane.md#the-design), to bring the planner under half a core. The long wait for it could then go: it [still breaks promise 6](successions.md) beside slow senior racks.
3. Storage falls short for some seconds as each model ends, and as the parts of the largest end one by one. We infer that a version keeps its readers while only late reads are left. That is about the miss of arrivals over 50 s.
4. Late reads of the largest model were seldom hedged, and the last ones cost up to 2.5 s. No read is hedged while most racks are short of CPU, which may be why.
5. Share storage by servers started for each byte, as far as their links allow, which the median needs.
6. Nothing was done for etcd's CPU.
