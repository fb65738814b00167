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
| with faults | fe1f93d | 86.8, 84.0, 84.4 | 37.5-40.7 |
| with faults | bc0019a | 87.1, 85.5, 84.9 | 41.6-42.2 |

The two FP8 runs that missed also waited longest for the host's processors, so part of that gap may not be ours.
Without faults, every run read one copy from storage, to within 0.1%, and no rack read a chunk twice. With them, fe1f93d read 1.006 to 1.033 copies, and bc0019a 1.016 to 1.029.

On links that are not shaped, three agents and 8 GB show no cost beyond the noise. `publish` was seen at 0.4 s once before, and now takes 1.7 to 2.2 s.

| build | from storage, s | relayed, s | CPU-s a GB, relayed |
| --- | --- | --- | --- |
| fe1f93d | 1.98, 1.94, 2.05 | 0.86, 0.99, 0.87 | 1.14-1.24 |
| bc0019a | 1.71, 2.06, 1.72 | 0.90, 0.89, 0.76 | 1.08-1.25 |
