# A page of figures that a reader can repeat

The benchmarks page mixed nine commits, and its main table came from a judge that is not in this repository. It was written by hand, so
nothing stopped a bad run from being left out. It is now written by `scripts/reproduce`, and a test fails if it differs from the saved runs.

| question | options | choice, and why |
| --- | --- | --- |
| What is saved? | Every record and log; a line of figures for each phase | The line. 400 nodes leave 400 logs. Each line carries its own limits and description, so editing a scenario cannot change an old verdict. |
| What is one commit? | `HEAD`; the last commit that changed the binary's sources | The second. Saving runs is itself a commit, and runs could otherwise never be added. |
| What of other commits' runs? | Refuse to save; delete them; show only the last commit's | The last. A slip then costs nothing, and the page lists each scenario that the commit lacks. |
| What of runs with extra flags? | Save them; do not | Not saved, since the row would not be what its name says. |
| How is libtorrent set up? | As on the Internet, with a tracker; with each node's rack and a few outsiders as its peers | The second, with TCP only and no limit on uploads. Random peers would put most bytes on the uplinks, and a yardstick should be the rival at its best. We have not tuned it further. |
| Who is killed on the bad night? | The heads; four agents at random | At random. Separate machines draw the plan from the seed alone, and cannot know who will be reading storage. That is the easier case. |

**Verdicts were counted about twice.** The agents count each change of opinion, and so also the `healthy` that lifts one.

**Machines are checked first** because two sick ones once [spoilt four runs of 400](real-machines.md#what-went-wrong). Each calls two
others, since calling all would take 160,000 connections, and a machine that cannot be dialled would pass a check against storage alone.

**Memory is touched first** because a virtual machine can fill pages that it has not used lately at under 1 GB/s in all, and 400 scaled nodes
need about that. A real server would have no such cost, so leaving it in would measure the host. The yardsticks get the same.

## The runs of 0.3.0

Commit 45371c55 and 0.2.0 (a2ab202c) were built without link-time optimisation, on a fresh virtual machine of 32 AMD EPYC cores that ran
nothing else. `testing/machines reproduce` played `bad-night` and `adapters` three times with each version, old and new in turn, with seeds 0 to 2.
It then played each other scenario once, with seed 0, so their spread is not known. Only the ring and libtorrent were skipped, whose runs
were saved already. Nothing was played again, and all 29 runs are saved. Every load was right, but 13 of the 19 scenarios missed a limit.

| slowest, in seconds | 0.2.0, which does not encrypt | 0.3.0 |
| --- | --- | --- |
| `bad-night`, until serving | 86.8, 88.0, 90.6 | 96.5, 98.3, 113.7 |
| `adapters` | 74.2, 70.5, 69.2 | 28.2, 28.0, 28.2 |

The host had other tenants. It counted how long the machine's processors waited for its own, for each batch of runs and not for each run.
The sixth batch waited most, which may have added to its misses; that was not tested.

| batch | seconds | CPU seconds | seconds waited | of the CPU time |
| --- | --: | --: | --: | --: |
| `bad-night` and `adapters`, seed 0 | 355 | 4,794 | 64 | 1.3% |
| The same, seed 1 | 349 | 4,328 | 127 | 2.9% |
| The same, seed 2 | 342 | 4,526 | 67 | 1.5% |
| `serving`, `fast`, `bucket`, `split`, `training`, `hundred-gigabit`, `packed` | 424 | 4,925 | 75 | 1.5% |
| `scattered`, `weights`, `nightly`, `fp8` | 342 | 6,086 | 38 | 0.6% |
| `returning`, `incompressible`, `trickle`, `sites`, `mixed` | 536 | 3,562 | 334 | 9.4% |
| `churn` | 101 | 250 | 2.6 | 1.0% |

### Why the bad night is slower than with 0.2.0

It is not mended, and only partly traced. These are single runs of seed 0 on another machine, beside a test of one Kubernetes node.

| build | serving, s | median, s |
| --- | --: | --: |
| 0546728b | 98.2 | 95.4 |
| the same, with `--encrypt false` | 98.3 | 95.1 |
| 359b90c7, from before trunks and the last mends to chains | 98.5 | 95.9 |

So we were wrong to suspect those mends, or encryption. In the two logs that we read, the version was whole after 41 s, which is in time. The engines ended some 15 s later.
In a fourth run, twelve engines timed themselves. They began to read 25 to 32 s after the start, where 22 s of booting and 2.5 s of waiting would give 24.5.
Listing the folder took up to 2.2 s, and the whole pass 26 to 33 s, where it should take 21.3. Single opens and reads stalled for up to 0.7 s, mostly while the agents were still relaying.
The stand-in makes up no lost time. Each open now waits for a gate to be scheduled, so we infer that 400 gates on 32 busy cores cost that. A run on separate machines would show it, and none was made.

An outside check of the same restart, which had given 86 to 88 s for an earlier build with the gate, gave 99.9 s for 0546728b, with a median of 85.7. Its slowest servers were not traced.
