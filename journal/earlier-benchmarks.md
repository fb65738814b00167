# Earlier benchmarks

[The benchmarks page](../docs/benchmarks.md) has one commit's figures. These are the pages that it replaced, newest first.
`scripts/measure-wait` and `scripts/plot-wait` were last in the tree at 0de7aac.

## As of 0de7aac

Each figure is the wait of the slowest healthy server, one that no fault touched. The floor is the model's size over the tightest
link that it must cross. Every run used new data and compared every byte. Where there were several runs, the worst is in bold.

- **Scaled:** real processes, with bytes and rates divided alike, so that the seconds are those of the full-size fleet.
  CPU and memory are not tested by that.
- **Measured:** real processes at full speed.
- **Simulated:** the shipped planning code on a model of a fleet.
- **Before the rebuild:** taken before [the handling of slow links was rebuilt](slow-links.md), and not repeated since.

Nothing here has run on 100 Gb/s hardware or a GPU. Engines are stand-ins unless they are named, and weights are made up to
compress as trained ones do.

### On kernel-shaped links (scaled)

These come from an external judge that is not in this repository. It gives each node a network namespace, limits every link
with `tc`, and runs nginx as storage and a real etcd. `scripts/reproduce` plays [our own scenarios](../testing/machines/README.md)
for the headline figures in the same way. Bytes are random unless the row says otherwise.

Figures are seconds, and the limit is the judge's. Old is 7e4c547, and new is f73a360, run in turn with it on 8-core machines.
† marks one run at dc95bbd. The rows of 400 or more nodes, `ten-gigabit` and `weights` are of 26a19de on 32 cores. Later commits were not timed.
A neighbouring build [missed `ten-gigabit`](streams-on-a-full-link.md) on three seeds, with 7.3 to 10.5 s beside a node at one percent.

| scenario | phase | old | new | limit |
| --- | --- | --- | --- | --: |
| `larkspur-serving`: 400 in 25 racks, BF16, until serving | cold | | **90.8, 87.4, 94.2** | 86 |
| `larkspur-weights`: the same, until the weights are whole | cold | | **42.3** | 39.5 |
| `larkspur-packed`: 400 in 25 racks; floor 51.2 | cold | | 55.7 | 58 |
| `larkspur-scattered`: 400 drawn from 150 racks; floor 51.2 | cold | | 56.8 | 58 |
| `larkspur-storm`: 400 with many faults; floor 51.2 | storm | | 57.8 | 66 |
| `thousand`: 1,008 in 63 racks; floor 25.6 | cold | | **33.3** | 32 |
| `four-racks`: 64 nodes; floor 19.2 | together | **24.2**, 21.5, 21.8 | **21.6**, 20.7, 20.6 | 21.1 |
| | lone-canary | 19.6, 19.6, 19.6 | 19.5, 19.5, 19.5 | 23 |
| | trickling-in | **22.1**, 20.6, 21.3 | **21.5**, 20.5, 21.5 | 23 |
| `stragglers`: 16 in one rack; floor 16 | five-percent | | 16.6† | 18 |
| | frozen | | 16.5† | 18 |
| | head-frozen | | 16.5† | 18 |
| | crashes | | 16.5† | 19 |
| `mixed-fleet`: 40 on uneven links; floor 12.8, or 0.64 for few chunks | half-speed | 20.6, **21.6**, 20.3 | **15.8**, 15.4, 15.8 | 14.3 |
| | quarter-and-tenth | 20.6, 19.5, **26.5** | **16.0**, 15.8, 15.7 | 14.3 |
| | holder-at-half-speed | 26.5, 26.9, **27.0** | 15.0, **15.1**, 14.8 | 15 |
| | few-chunks | **1.58**, 1.56, 1.51 | 1.52, 1.43, **1.57** | 1.6 |
| | three-at-once | 15.2, **16.4**, 15.6 | **15.1**, 14.7, 14.1 | 14.5 |
| `plain-queues`: 24 behind deep queues; floor 16 | clean | 18.8, **19.8**, 19.4 | 17.3, **17.5**, 17.4 | 17.9 |
| | a-third-at-quarter-speed | 23.3, **39.8**, 23.0 | 19.6, 19.3, **19.7** | 18.5 |
| `sites`: 72 in three sites; floor 12.8 | together | 42.7, **53.3**, 51.3 | 15.4, 16.1, **17.1** | 14.3 |
| | one-in-each-rack | 42.8, **52.4**, 38.7 | 13.8, **18.2**, 13.9 | 14.8 |
| | a-rack-is-lost | 41.2, **49.6**, 46.3 | 16.2, **17.4**, 16.3 | 15.5 |
| `ten-gigabit`: 8 at 1 GB/s, not scaled; floor 6 | clean | | 6.7 | 6.8 |
| | five-percent | | 6.6 | 7.2 |
| | half-speed | | 6.7 | 7.2 |
| | frozen | | 6.6 | 7.2 |
| | one-percent | | 6.7 | 7.2 |
| `partitions`: 40 nodes; floor 9.6 | rack-cut-off | | 10.3† | 13.5 |
| | slow-rack | | 10.5† | 13.5 |
| | no-etcd | | 10.3† | 16 |
| | storage-outage | | 16.6† | 22 |
| | all-alone | | 11.0† | 13.5 |
| `weights`: up to 44 nodes; floor 16 | bf16 | | 11.6 | 12 |
| | from-warm-peers | | 11.4 | 11.7 |
| | fp8 | | 14.6 | 14.7 |
| | incompressible | | 17.1 | 17.6 |
| | bf16-with-faults | | 12.0 | 13 |

[From restart to first token](../docs/guides/first-token.md) has the steps to serving, and a real vLLM's times.

### On separate machines (scaled, 1/1000)

With [testing/machines](../testing/machines/README.md), on one-core virtual machines. The floor is 51.2 s, and the bytes were random.
[The journal](real-machines.md) has every run. The new code has run only on
[24 machines](slow-links.md#old-against-new), and not yet on 400.

| before the rebuild | commit | seconds |
| --- | --- | --- |
| 400 machines, no faults | 3aa02c5 | **53.0**, 52.6, 52.7 |
| 96 machines in 24 domains, no faults | 27aa609 | **53.3**, 52.8, 52.5 |
| the same with slow and frozen nodes; a partition; power loss | 27aa609 | 52.9; 52.7; 55.5 |
| 400 of 2,400 agents in 150 domains, many to a machine | 3aa02c5 | 58.1, 57.8, **58.8** |
| all 2,400, on machines short of CPU | 3aa02c5 | 85.1, **85.2**, 73.5 |

### Line rate (measured, before the rebuild)

Agents on one idle 32-vCPU AMD EPYC, unshaped, with random bytes, at 6923337 without link-time optimisation. 640 GB in 90 s needs
7.1 GB/s. `cargo lab bench --unthrottled` is the nearest command here.

| | seconds | GB/s | CPU-seconds a GB |
| --- | --- | --- | --- |
| 8 GB, two hops | 0.78, **0.90**, 0.86 | | 1.12 to 1.20 |
| 8 GB, one hop | 0.42, **0.53**, 0.52 | 19.2, **15.1**, 15.5 | 0.95 to 1.11 |
| 24 GB, one hop; the first run probably into untouched memory | | **3.3**, 19.2, 21.1 | 0.96 (median) |
| 8 GB, one hop, on a mount without huge pages | 0.64, **0.93**, 0.79 | 12.5, **8.6**, 10.1 | 1.39 to 1.80 |
| 8 GB, one hop, with TLS | 1.10, 1.08, **1.16** | 7.3, 7.4, **6.9** | 2.85 to 3.00 |

At d484531, 8 GB of BF16 crossed two hops of 25 Gb/s in **2.21**, 2.15 and 2.05 s, where raw bytes need 2.56 s.
See [line rate](line-rate.md), [readying pages](readying-pages.md) and [coding](coding.md#results).

### Restarts and rollouts (scaled, before the rebuild)

| | figure |
| --- | --- |
| A restart after a rollout, with the network cut | 0.018, **0.032**, 0.012 s |
| [Every node rebooted](restoring-from-peers.md), from disks at a third of the link's speed | 27.5 s in each of three runs |
| The same with `--restore-from-peers` | **7.12**, 7.09, 7.10 s |
| A server's p99 round trip [during a prefetch](prefetch-pacing.md) | 5.9, 5.6, **6.5** ms; unpaced, 96, **99**, 85 ms |
| That prefetch | 26.1, **27.0**, 26.1 s; unpaced, 14.5, **14.9**, 13.9 s |

### Against the number of servers

![The slowest server's wait against the number of servers](wait.svg)

This is scaled, and from before the rebuild: `scripts/measure-wait` at 3e14654, in racks of eight. [wait.jsonl](wait.jsonl) has its runs.

### True size (simulated, before the rebuild)

For 640 GB on 400 nodes, `chainload-sim restart` gave 52.4 s with random bytes, 44.8 s with FP8, and 36.6 to **36.7** s with BF16.
It charges no CPU for coding. An earlier commit took 58.3 s for 10,000 nodes in whole racks, and **73.8 s** scattered, with random bytes.
[The simulator](simulator.md) gives its error and its limits.

## Before the rebuild

These were on that page before [the handling of slow links was rebuilt](slow-links.md). Each figure
is the slowest healthy server's wait. Every run used new random bytes and compared every one, and the worst is in bold.

### Against the baseline (scaled, 1/1000)

`cargo lab bench --nodes 64 --racks 4`, alternating, on an idle 32-vCPU AMD EPYC machine. The floor is 5.12 s.

| | seconds |
| --- | --- |
| [the baseline](baseline.md), in which each rack reads storage | **10.79**, 10.39, 10.35 |
| 9d203ab | **5.86**, 5.83, 5.81 |
| the baseline again, on a busier host | **9.66**, 8.22, 9.13 |
| 733dfd6, in turn with those | **6.09**, 5.94, 5.86 |
| 27aa609, in turn with d3321e3 (**5.85**, 5.85, 5.81) | 5.79, 5.84, **5.86** |

The plot of waits is from `scripts/measure-wait`, at 3e14654, in racks of eight; [wait.jsonl](wait.jsonl) has its runs.
The restart after a rollout, with the network cut (`cargo lab bench --mode prefetched`), took 0.018, **0.032** and 0.012 s.

### On kernel-shaped links (scaled)

These come from an external judge that is not in this repository: a network namespace for each node, `tc` on every link
and uplink, nginx as storage, and a real etcd. `scripts/reproduce` plays [our own scenarios](../testing/machines/README.md)
for the headline figures in the same way. All are of 27aa609, on a 32-vCPU Intel Xeon, the small ones up to four at a time.

| scenario | floor | seconds | copies from storage |
| --- | --: | --- | --: |
| 400 cold agents in 25 racks, 1/5000 | 51.2 | 54.4 | 1.000 |
| 400 scattered over 150 racks, 1/5000; the judge allows 58 s | 51.2 | 55.6 | 1.000 |
| 1,008 arriving over 8 s, 1/10000; the judge allows 32 s | 25.6 | 30.2 | 1.000 |
| 400, with 32 slow, frozen or crashed, a rack rebooted and etcd down | 51.2 | 56.0 | 1.004 |
| 16 in one rack | 16.0 | 16.4 | 1.000 |
| 64 in four racks | 19.2 | 20.0 | 1.000 |
| one loader among 64 idle agents | 19.2 | 19.6 | 1.000 |
| 64 arriving over 25 s | 19.2 | 20.3 | 1.000 |
| 16, one at 5% | 16.0 | 16.9 | 1.000 |
| 16, one frozen for 20 s | 16.0 | 16.4 | 1.002 |
| 16, a head frozen | 16.0 | 16.4 | 1.002 |
| 16, three crashes | 16.0 | 16.5 | 1.012 |
| 40, a rack cut off | 9.6 | 10.2 | 1.747 |
| 40, an uplink at 5% | 9.6 | 10.7 | 1.058 |
| 40, no etcd | 9.6 | 10.2 | 1.000 |
| 40, storage out for 8 s | 9.6 | 16.4 | 1.086 |

On the AMD machine the run with 32 faults took 56.3, **56.6** and 56.1 s, against 62.5, 59.6 and **62.6** s for d3321e3 in turn with it
([why](crawling-nodes.md)). There, at d3321e3, the first row took 54.3, 54.3 and **54.6** s, and the second **71.9**, 56.9 and 56.1 s;
during the 71.9 s the virtual machine waited 102 s for its host's processors.
At 740b4af, started twelve at once on a saturated machine, the small scenarios' first loads took 1 to 5 s longer,
and one slow uplink 17.6 s.

In the first two rows, the judge's own yardsticks took 55.4 and 55.7 s (a fixed ring that verifies nothing and survives
nothing) and 83 and 95 s (rack-aware libtorrent). Those were not run by us.

### On separate machines (scaled, 1/1000)

With [testing/machines](../testing/machines/README.md), on 400 one-core virtual machines unless a row says otherwise, and a three-member etcd. Node links and
storage were limited; uplinks were only counted. The floor is 51.2 s.

| | commit | seconds |
| --- | --- | --- |
| no faults | 3aa02c5 | **53.0**, 52.6, 52.7 |
| slow and frozen nodes | 3aa02c5 | 53.3 |
| a partition | 4de9926 | 52.5 |
| power loss | 4de9926 | 61.6 |
| one machine that peers could not dial | 4de9926 | **90.6**, and 81 to 101 in three runs that overlapped it |
| 400 of 2,400 agents in 150 domains, many to a machine | 3aa02c5 | 58.1, 57.8, **58.8** |
| all 2,400, on machines short of CPU | 3aa02c5 | 85.1, **85.2**, 73.5 |
| 96 machines, no faults | 9d203ab | 52.8, **53.0**, 52.9 |
| 96 machines, slow and frozen nodes | 9d203ab | 52.9 |
| 96 machines, a partition | 9d203ab | 52.2 |
| 96 machines, power loss | 9d203ab | 54.9 |
| 96 machines, the version's only holder at 5% | 9d203ab | 54.8 |
| 96 machines, one that peers could not dial | 9d203ab | 61.6 |
| 96 machines in 24 domains, no faults | d3321e3 | **53.2**, 53.1 |
| the same with slow and frozen nodes; a partition; power loss | d3321e3 | 54.0; 54.8; 54.8 |
| 96 machines in 24 domains, no faults | 27aa609 | **53.3**, 52.8, 52.5 |
| the same with slow and frozen nodes; a partition; power loss | 27aa609 | 52.9; 52.7; 55.5 |
| the same with a partition that also cut one side off from storage | 27aa609 | 54.4 |

[The journal](real-machines.md) has the rest, and what was done about the 90.6 s.

### Line rate (measured)

8 GB through two hops, with all three agents on one 32-vCPU machine, unshaped, in tiers with huge pages;
`cargo lab bench --unthrottled` is the nearest command here. 640 GB in 90 s needs 7.1 GB/s, which is 1.13 s.

| machine | commit | seconds | GB/s | CPU-seconds a GB |
| --- | --- | --- | --- | --- |
| AMD EPYC, idle, without LTO | 7d798b3 | 0.73, **0.74**, 0.69 | 10.9 to 11.6 | **1.01**, 1.01, 0.96 |
| Intel, idle | 27aa609 | 0.78 | 10.2 | 0.94 |
| Intel, idle | d3321e3 | 0.76 | 10.5 | 0.85 |
| AMD EPYC, idle, without LTO | 87229ba | 0.68, **0.71**, 0.71 | 11.2 to 11.9 | 0.93, **0.97**, 0.96 |
| the same, in turn with those | 740b4af | 0.69, **0.70**, 0.69 | 11.4 to 11.6 | **1.12**, 1.11, 1.12 |
| Intel, on which reading storage was 1.7 times slower too; cause unknown | 87229ba | **1.25** | 6.4 | **1.40** |
| Intel, twenty minutes earlier | 740b4af | 0.61 | 13.0 | 0.89 |
| another AMD EPYC | 740b4af | **0.88**, 0.72, 0.76 | 9.1 to 11.2 | **1.29**, 1.18, 1.26 |
| AMD EPYC, idle | 9d203ab | 0.65, **0.66**, 0.64 | 12.1 to 12.5 | 1.06, **1.09**, 1.06 |
| AMD EPYC, idle | 49329f0 | **0.69**, 0.64, 0.65, 0.67 | 11.6 to 12.5 | 1.07, 1.07, 1.06, **1.09** |
| the same, in turn with those | 6fc1b0e | 0.74, 0.78, 0.78, **0.91** | 8.8 to 10.8 | 0.99, 0.96, 0.96, **1.01** |
| Intel, at load averages of 214, 95 and 44 | 49329f0 | **1.03**, 0.70, 0.52 | 7.8 to 15.3 | 0.68, 0.72, **0.79** |
| Intel, shared with other tests in the first run | 5aca661 | **1.16**, 1.05, 0.86, 0.89 | 6.9 to 9.3 | 0.85, **1.01**, 0.83, 0.87 |

### True size (simulated)

640 GB in 1,200 files, with `chainload-sim restart`, one run each and before the rings were shuffled, in whole racks and then scattered: 52.3 and 54.3 s for 400
nodes, 52.8 and 53.9 s for 2,400, and 58.3 and **73.8 s** for 10,000. The last two use 128 MiB chunks to save simulation time,
and pay for them; with 64 MiB chunks the first took 55.2 s. [The simulator](simulator.md) gives its error and its limits.
