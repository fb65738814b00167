# What 0.5.0 costs

**Problem.** [The last runs in turn](testing-the-fixes-at-the-limits.md#in-turn-with-040) were on a starved host. One read 1.81 copies where 0.4.0 read 1.00, and no logs were kept.

**Result.** The first runs showed a loss of up to 10 s, and led to [F504](bugs/F504-every-blank-node-writes-the-first-record.md). After its fix, 0.5.0 took 86.6 to 88.8 s and 0.4.0 took 87.0 to 87.7, so no difference shows.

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

Restarts with faults, and the other scenarios, were not timed again.
