# What 0.5.0 costs

**Problem.** [The last runs in turn](testing-the-fixes-at-the-limits.md#in-turn-with-040) were on a starved host. One read 1.81 copies where 0.4.0 read 1.00, and no logs were kept.

**Method.** An outside judge restarted 400 blank, scaled-down agents in 25 racks, with no fault, on 32 AMD EPYC cores that ran nothing else. Its limit is 86 s, and the engine alone needs 82.3.
The builds took turns, and this time the agents' log lines were counted. Every run is listed, in order. Every byte was right.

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
