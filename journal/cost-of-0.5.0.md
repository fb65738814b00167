# What 0.5.0 costs

**Problem.** [The last runs in turn](testing-the-fixes-at-the-limits.md#in-turn-with-040) were on a starved host. One read 1.81 copies where 0.4.0 read 1.00, and no logs were kept.

**Result.** The first runs showed a loss of up to 10 s, and led to [F504](bugs/F504-every-blank-node-writes-the-first-record.md). After its fix, 0.5.0 took 86.6 to 88.8 s and 0.4.0 took 87.0 to 87.7, so no difference shows.
**With faults, [the release candidate](#the-release-candidate) took 95.3 to 100.1 s, and 0.4.0 took 86.4 to 89.6.**

**Method.** An outside judge restarted 400 blank, scaled-down agents in 25 racks, with no fault, on 32 AMD EPYC cores that ran nothing else. Its limit is 86 s, and the engine alone needs 82.3.
The builds took turns, and this time the agents' log lines were counted. Every run is listed, in order. Every byte was right.

## The first runs

| build | serving, s | copies | CPU-seconds a GB | seconds of CPU withheld | logs of a late etcd | lost registrations | changes of a rack's leader |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0.4.0 | 89.4 | 1.00 | 46.9 | 91 | 0 | 0 | 0 |
| 46d42b10 | **93.1** | 1.00 | 46.2 | 34 | 339 | 54 | 190 |
| 0.4.0 | 87.0 | 1.00 | 45.5 | 18 | 4 | 0 | 0 |
| 46d42b10 | **97.1** | 1.00 | 47.5 | 56 | 270 | 72 | 116 |
| 0.4.0 | 85.7 | 1.00 | 44.1 | 1 | 0 | 0 | 0 |
| 46d42b10 | 86.6 | 1.00 | 44.0 | 4 | 2 | 0 | 0 |

No agent logged a reason for a repeated read, so the 1.81 copies did not recur. Changes of leader are counted once by each node that follows a new one.

**46d42b10 was slower in all three pairs,** by 0.9 to 10.1 s. In both slow runs etcd fell behind as the agents started, some lost their registration, and racks changed leaders in mid-load. 0.4.0 did not, even with more CPU withheld.
That is a likely cause of the 1.81 copies too, but it is a guess.

A blank agent had come to ask more of etcd. These are etcd's own counts, 6 s after 96 blank agents started with one load each, in one run of each build:

| | 0.4.0 | 46d42b10 |
| --- | --: | --: |
| reads | 105 | 764 |
| transactions | 213 | 347 |
| etcd's CPU-seconds | 0.9 | 1.7 |
| one agent's syncs of its disk, in 16 s | 23 | 36 |

## After the fix of F504

The same, on another machine of that kind. etcd's own log was counted too.

| build | serving, s | copies | CPU-seconds a GB | seconds of CPU withheld | requests that etcd called slow, and those over 1 s | lost registrations | changes of a rack's leader |
| --- | --: | --: | --: | --: | --- | --: | --: |
| 0.4.0 | 87.7 | 1.00 | 45.2 | 88 | 394, 31 | 0 | 0 |
| ed098cb1 | **88.8** | 1.00 | 44.6 | 11 | 2,044, 626 | 0 | 0 |
| 0.4.0 | 87.1 | 1.00 | 46.5 | 17 | 983, 494 | 77 | 246 |
| ed098cb1 | 86.6 | 1.00 | 45.0 | 9 | 570, 68 | 0 | 0 |
| 0.4.0 | 87.0 | 1.00 | 45.6 | 21 | 455, 8 | 0 | 0 |
| ed098cb1 | 87.6 | 1.00 | 45.3 | 11 | 727, 15 | 0 | 0 |

All six miss the judge's 86 s, and keep the promised 90.

**These runs do not prove that the fix cured the loss.** Our runs had far less CPU withheld than the two slow ones before it, and one run before it was as quick. A blank agent still makes about three times 0.4.0's reads.

**Wrong guess:** that only the new build could lose registrations, and that this was the delay. 0.4.0 lost 77 when one sync of etcd's log took 2.5 s, and was no slower for it.

## The release candidate

The same judge played 0.4.0 (2571b83c) and 546990eb in turn, three times each, with its default seed and no warm-up, on 32 AMD EPYC cores that ran nothing else.
Each cell lists every run, in order, and a star marks a missed limit. Every load was served, and every byte was right.

- **The restart with faults** has 400 servers. 12 links slow down, 12 agents freeze, 4 readers of storage are killed, and etcd is down for 15 s.
- **Twenty models** load on 40 servers. **One rack** of 16 loads 200 MB, and then again from its caches. These ran on a second machine, which withheld at most 0.3 s of CPU in a scenario.
- **The cached runs** are 50 of `chainload run MODEL -- true`, one after another, for 16 MiB on a lone agent.

| scenario | figure | limit | 0.4.0 | 546990eb |
| --- | --- | --: | --- | --- |
| restart with faults | until serving, s | 90 | 86.4, 89.6, 87.9 | **95.3\*, 96.0\*, 100.1\*** |
| | slowest healthy load, s | | 47.4, 50.6, 48.8 | 56.3, 57.0, 61.1 |
| | median load, s | | 46.2, 49.1, 47.2 | 46.2, 47.2, 46.6 |
| | copies | 1.2 | 1.03, 1.04, 1.04 | 1.04, 1.04, 1.04 |
| | CPU-seconds a GB | | 48.2, 50.9, 49.9 | 50.2, 49.5, 47.8 |
| | seconds of CPU withheld | | 8, 23, 34 | 14, 3, 2 |
| twenty models | slowest, s | 57.5 | 58.3\*, 62.0\*, 59.9\* | 57.9\*, 57.4, 56.1 |
| | median, s | 32 | 32.9\*, 32.5\*, 31.7 | **35.0\*, 34.2\*, 34.3\*** |
| | copies | 1.05 | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| | CPU-seconds a GB | | 90, 109, 105 | **112, 117, 115** |
| one rack, cold | slowest, s | 17.6 | 16.59, 16.64, 16.63 | 16.65, 16.74, 16.69 |
| | copies | 1.001 | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 |
| | CPU-seconds a GB | | 9.5, 11.3, 11.2 | 11.1, 10.6, 11.2 |
| one rack, cached | slowest, ms | 500 | 82, 93, 104 | 79, 76, 93 |
| | CPU-seconds a GB | | 0.45, 0.40, 0.41 | 0.38, 0.38, 0.42 |
| 50 cached runs | in all, ms | | 697, 760, 897 | 832, 817, 905 |
| | median, ms | | 14.0, 14.9, 17.6 | 16.7, 16.1, 18.3 |

**The restart with faults was slower in all three pairs,** by 6 to 12 s, with less CPU withheld in two of them. The median load is no slower, so the loss is in the tail.
The cause is not traced. Nodes logged a rack's new leader 759, 236 and 49 times, against 31, 76 and 25 with 0.4.0, but the slowest run had the fewest of its three.
This is one seed: on others, [0.4.0 took 96.9 to 103.3 s](testing-at-the-limits.md#in-turn-with-040-on-a-quiet-machine), and an earlier build of 0.5.0 took 88.6 to 95.3.

With twenty models, the median server waits about 2 s longer and the slowest about 2 s less, for 9% more CPU. A cached run was 0.7 to 2.7 ms slower in each pair, but the ranges overlap.
