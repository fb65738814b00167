# N17. An early start searches every process, three times
Status: fixed

**Found by** tracing why the restart of 400 nodes took 88.3 to 90.0 s, where 55530738 took 85.6 to 86.5.

**Cause.** Two of our fixes each added a search of `/proc`, and 400 servers on one kernel have about 2,800 processes.

- Root's `run --early` read each process's name, and each gate's descriptors, to find its own gate (C8b). Its command waited for that.
- Each gate read every process's mount namespace, twice, before it covered itself (022a89f9). Most gates do so in the same second, while engines take their last files.

The first also takes the cores from nodes that are still starting, and [the first racks lose whatever the last are late by](N18-first-racks-wait-for-later-starts.md).

**Fix.** A gate holds a record lock on its sign of life, so the kernel names it to whoever asks (`device.rs`). That process is checked as any other was. The search remains for an older gate, and for one whose keeper has died.
A gate whose mount is not shared makes no search, since its cover can reach no container (`inner_mounts.rs`). On a shared mount it searches as before.

Core-seconds of all 400 nodes, by the end of their loads. Each is one run, on 32 cores that were busy with other work, so the times until serving say nothing.

| | 55530738 | d18d6889 | with the fix |
| --- | --: | --: | --: |
| `run`, in the first 10 s | 4.8 | 20.2 | 6.8 |
| `run` | 26 | 50 | 28 |
| gates | 38 | 49 | 34 |
| agents | 810 | 877 | 909 |

These then ran in turn on 32 idle cores. The builds' times now overlap, but the fixed one still takes 6 to 10% more CPU, and missed the judge's 86 s once.

| build | seconds until serving | core-seconds | the nodes started over, s |
| --- | --: | --: | --: |
| 9c564494, with the fix | 85.8 | 1,848 | 7.4 |
| 55530738 | **87.5** | 1,685 | 7.0 |
| 9c564494 | **86.7** | 1,781 | 8.6 |

**Suspects that were cleared.** One agent of 48 was sampled 1,500 times a second, with both builds running at once. It had 4,270 samples at 55530738, and 4,507 at d18d6889.

| suspect | finding |
| --- | --- |
| The extra `rename` of each file (L6g) | 35 samples |
| The thread's clock (S10h) | 13,127 reads, against 13,284 |
| Making files immutable | The agent and its gate make 5,272 `ioctl`s, against 14,223. |
| The start | 308 samples in the first 2 s, against 293. Both sync 16 times before they serve. |
| The shared window (N1) | At that size, no engine waited for a file with either build. |

The rest of the agent's 5% is spread thinly, and about a third of it is in the kernel's sending. It was not removed.

**Test.** `roots_run_finds_its_gate_without_a_search`, which fails with d18d6889, and `containers_are_searched_for_unless_the_cover_is_known_to_reach_none`.
