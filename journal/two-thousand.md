# 2,000 cold servers in half a minute

## The question for many machines

Do 2,000 real, encrypted agents in 300 racks serve within 27.5 s, and 31 s with faults, when each has processor time to spare? Does one planner keep up with 300 racks on half a core?

One machine cannot say. It holds a tenth of the fleet, [which meets the target](schedule.md), and [1,000 agents already fill its 32 cores](region.md#the-question-for-many-machines).
The region's 2,400 agents kept 32 machines of 8 cores half busy at the same number of chunks a second, so we take 28 of those, and two small ones for storage and etcd.

## The first runs

They are of 6b98aa71 on seed 1, one run each, with [the rig](../testing/machines/README.md#half-a-minute) at 1/20,000. Every load got the right bytes, and storage gave at most 1.011 copies.
The machines are virtual, share their hosts, and are joined by tunnels that take about half of their busy time. A round trip is 2 ms at best.

| until the slowest healthy server serves, s | together | over 40 s | faults | planner killed | power-up |
| --- | --: | --: | --: | --: | --: |
| the goal | 27.5 | 27.5 | 31 | 31 | 31 |
| 28 machines | 50.3 | 43.3 | 42.6 | | |
| there, the racks in 15 sites | 33.8 | | | | |
| there, 700 servers in the same 300 racks | 28.8 | | | | |
| there, 2,000 servers in 112 racks | 28.3 | | | | |
| 56 machines | 30.1 | 40.7 | 38.9 | 30.4 | 29.4 |
| there, the racks in 15 sites | 31.9 | 35.1 | 37.0 | | |

**Wrong guess:** that 28 machines were enough. The median one was 62% busy, but the busiest had nothing left, and every chunk passes through each of them ten times.

**The bottleneck is the length of the ring of racks.** Storage had sent the last of the large model after 22 to 24 s in every run. It then needed 5 s to go round with no fault, and 16 s with faults or arrivals.
Delays in a ring add up: each of 12 thin uplinks, 20 slow servers and 20 frozen ones is gone around by itself, and holds up all who come after it meanwhile. Fewer racks cure it, even on the crowded machines.
Sites shorten the path, but put all of a site's imports through one rack.
