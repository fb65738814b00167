# What the fixes cost

Commit fe1f93d against the fixes in [bugs/](bugs/README.md), in turns on a quiet machine of 32 cores. Each run restarts 400 real agents under an
external judge, and the figure is when the last is serving. The goal is 90 s. Each bug's own file has its other costs.

| scenario | build | serving, s | CPU-s a GB |
| --- | --- | --- | --- |
| nightly | fe1f93d | 89.6, 85.6, 83.9 | 37.7-38.8 |
| nightly | c47193d, before [P18](bugs/P18-fixes-slowed-the-nightly-restart.md) was mended | 87.6, **92.5**, **91.1** | 42.9-44.4 |
| nightly | fe1f93d again | 85.6, 84.7, 85.1 | 37.6-39.4 |
| nightly | c714807 | 86.3, 88.2, 89.4 | 42.5-44.8 |
| nightly | fe1f93d a third time | 85.5, 85.9, 85.1 | 37.9-38.5 |
| nightly | 58ed6a6 | 86.5, 86.9, 84.8 | 39.4-40.8 |
| FP8 | fe1f93d | 89.2, 88.5, 88.6 | 39.1-40.7 |
| FP8 | e876be8 | 89.1, **90.2**, **90.8** | 43.4-44.4 |
| FP8 | fe1f93d again | 88.9, 87.9, 88.7 | 39.1-40.6 |
| FP8 | 74a7ff5, with P18's second fix | 89.2, 88.3, 88.9 | 41.9-42.4 |
| FP8 | fe1f93d a third time | **90.5**, 89.2, **91.1** | 40.3-41.2 |
| FP8 | 3ff2a59 | 89.0, 89.2, 88.8 | 42.5-43.1 |
| in whole racks | fe1f93d | 84.5, 84.6, **101.3** | 34.9-38.3 |
| in whole racks | 58ed6a6 | 84.9, 84.7, 85.3 | 37.8-39.3 |
| in whole racks | fe1f93d again | 84.8, 84.5, 84.2 | 35.0-35.3 |
| in whole racks | 61a949a | 84.9, 85.3, 85.1 | 37.9-38.7 |
| with faults | fe1f93d | 86.8, 84.0, 84.4 | 37.5-40.7 |
| with faults | bc0019a | 87.1, 85.5, 84.9 | 41.6-42.2 |
| with faults, on a crowded host | fe1f93d | 84.6, **133.5**, **99.9** | 38.5-38.9 |
| with faults, on a crowded host | 2f93c20 | **194.0**, **95.0**, 85.1 | 43.6-44.5 |

The two FP8 runs of e876be8 that missed also waited longest for the host's processors, so part of that gap may not be ours. The old build's run of 101.3 s waited ten times
as long for them as any other. The judge's own limit for FP8 is 89 s, which one run each of 74a7ff5 and 3ff2a59 missed. In its third set, the old build waited four to eight times as long for processors as the new one.
Without faults, every run read one copy from storage, to within 0.1%, and no rack read a chunk twice. With them, fe1f93d read 1.006 to 1.033 copies, and bc0019a 1.016 to 1.029.

**The last set with faults missed 90 s in two runs of three, on both builds,** and was not repeated. In the runs of 194.0 and 133.5 s, the machine waited 3,461 and 1,822 s in all for its host's processors, against 22 to 208 in the others.
Those two read 4.8 and 2.5 copies from storage, and in the first the judge counted 34 breaches, whose details were not kept. Such waits do not explain the runs of 95.0 and 99.9 s. The other four read 1.008 to 1.019 copies.

On links that are not shaped, three agents and 8 GB show no cost beyond the noise. `publish` was seen at 0.4 s once before, and now takes 1.7 to 2.2 s.

| build | from storage, s | relayed, s | CPU-s a GB, relayed |
| --- | --- | --- | --- |
| fe1f93d | 1.98, 1.94, 2.05 | 0.86, 0.99, 0.87 | 1.14-1.24 |
| bc0019a | 1.71, 2.06, 1.72 | 0.90, 0.89, 0.76 | 1.08-1.25 |

## Small fleets

Thirteen of the judge's scenarios of up to 48 nodes were run with fe1f93d and a draft of be6a2f9 side by side, on a machine at a load of 30 to 120.
Both builds missed some times there. No promise was broken, and these are the differences that were looked into.

- **`early`'s latecomers are borderline in both.** Of seven runs, fe1f93d missed the 21.5 s in three and the draft in four. The phase follows 13 s offline,
  so agents are registering again, in a new order of seniority. In about half of the runs a domain then has two planners for a second, and its roll call waits.
  Without the offline phase, they missed in one and two runs of six, for a latecomer's own wait, with the same median.
- **A node that is cut off from all but storage after it has met its domain** waits before it reads: 16 s with fe1f93d, and 21 s now. If the cut comes
  first, it waits 5 or 6 s. That race made `partitions` take 82 s once, against a limit of 70. Both builds had the cause, which is [now fixed](bugs/P6a-cut-taken-for-a-jam.md).
- **A lone loader in a rack of three** takes 27 s instead of 13, since other domains no longer lend. That has no limit.
- **One chunk is sometimes read twice** when 32 heads share two racks, by either build: a connection to the full store is silent for 8 s.
- **While any process reads `/proc/locks`, the kernel holds up file leases,** and so the agent's thread. A file takes two where it took one. With other
  tests doing that constantly, at a load of 120, 32 FP8 nodes once took 59 s where fe1f93d took 49. See [S18](bugs/S18-readers-of-proc-locks.md).
- **A node with a stale mirror** reads its first wrong chunks once more, if they are over 512 KiB. See [W8e](bugs/W8e-wrong-chunk-read-four-times.md).
