# What the fixes cost

Commit fe1f93d against the fixes in [bugs/](bugs/README.md), in turns on a quiet machine of 32 cores. Each run restarts 400 real agents under an
external judge, and the figure is when the last is serving. The goal is 90 s. Each bug's own file has its other costs.

| scenario | build | serving, s | CPU-s a GB |
| --- | --- | --- | --- |
| nightly | fe1f93d | 89.6, 85.6, 83.9 | 37.7-38.8 |
| nightly | c47193d, before [P18](bugs/P18-fixes-slowed-the-nightly-restart.md) was mended | 87.6, **92.5**, **91.1** | 42.9-44.4 |
| nightly | fe1f93d again | 85.6, 84.7, 85.1 | 37.6-39.4 |
| nightly | c714807 | 86.3, 88.2, 89.4 | 42.5-44.8 |
| FP8 | fe1f93d | 89.2, 88.5, 88.6 | 39.1-40.7 |
| FP8 | e876be8 | 89.1, **90.2**, **90.8** | 43.4-44.4 |

The two FP8 runs that missed also waited longest for the host's processors, so part of that gap may not be ours.
Every run read one copy from storage, to within 0.1%, and no rack read a chunk twice. The plain restart and the one with faults have not been timed since fe1f93d.
