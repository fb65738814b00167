# Testing the fixes of 0.4.0

Each separate test was made by a model that had not written the code, on the released binary or on a build of the fixes, with real processes. Each find has a control.

| tried | build | finds | bred by a fix |
| --- | --- | --: | --: |
| The core, with some 38,000 calls checked against the promises | 0.4.0 | 6 | |
| Clients and connectors | 0.4.0 | 9 | |
| The operator's tools | 0.4.0 | 11 | |
| `run`, its agent and the FUSE mount | bd5ad13b | 13 | 13 |
| `gc`, tags and uploads | f2b84d07 | 13 | 11 |
| The state directory and the record | e17c80f3 | 10 | 10 |
| The queue, lenders and registries | fd30b051 | 8 | 6 |
| `run` again | f4640e85 | 8 | 8 |
| The store and the record again | b612b011 | 9 | 7 |
| One node's edges | b612b011 | 8 | 5 |

No test saw a wrong byte from the chains. But 60 of the 69 later finds were bred by fixes, and mends bred more in their turn. The commits after b612b011 have had no separate test.
The fixes also made the source larger, by some 6,000 lines, where each was meant to replace a mechanism with a simpler one.

**Undone,** since the new bug was worse than the old: [D200](bugs/D200-cancelled-load-keeps-its-room.md), [D201](bugs/D201-what-fits-waits-behind-a-stuck-load.md), C110, E161, D222 and a part of B108.
The first two had a passing test, and one a property test. Each test shared its fix's picture of the system: one node, whole copies, one tier.

**Changed tests.** A separate reading of 64 found 14 less strict. Twelve were restored, which showed F190. The other two are C113 and C114, cases that 0.4.0 passed by killing more than it had a right to.

## The outside check of the promises

It ran on b612b011, with seed 358590, on a crowded machine: 62,853 calls under 3,081 faults. Promises 1 to 4 held. It has not run since, so F220 is shown only by its unit tests. The numbers are the checker's own.

| promise | stretch | what it saw | verdict |
| --- | --- | --- | --- |
| 136, 28, 30 | `storm`, `power-churn` | Pins went with a changed disk, and an empty `owner` refused them. | [F220](bugs/F220-changed-disk-takes-the-pins.md). |
| 192, 193, 195, 204 | `orders`, `orders-directory` | A node lacked a version after a fleet `pin`, or kept a pin, some 25 times. | **Not traced.** It may be F220 too. |
| 148, 202 | `doubts`, `admitted` | `evict --select` and `evict --fleet` exited with 0, and left out one target. | **Not traced.** |
| 29 | `snug-churn` | A version was shown as pinned after `unpin`, once. | **Not traced.** |
| 193 | `admitted` | A node that had missed 261 evictions kept an evicted copy. | **Not traced.** |
| 104 | `vanishings` | A retired version gave 66, once. | **Not traced.** |
| 209, 41, 73 | `declared-tight`, `keeps`, `snug` | A declared model that fitted was not staged; `--no-wait` gave 73 beside the version's own pin; a part's path was not the one expected. | **Not traced.** |
| 137 | `absences` | `unpin` and `evict` succeeded after the list was damaged. | Probably right: a spare now has it. |
| 32, 147, 229 | `absences`, `backs` | Exit 74 in place of 1; a second `tag --back` moved nothing. | Probably the intended changes. |
| 7 | `known` | Three copies for each rack. | P7b. |

## What the fixes cost

400 servers restart with no fault, scaled down, on a quiet machine of 32 cores. The two commits ran in turn.

| commit | the slowest serves after | copies read | CPU seconds for each GB |
| --- | --- | --: | --- |
| 2571b83c | 86.9, 90.2 and 87.0 s | 1.01 | 45.0, 47.4 and 46.5 |
| b612b011 | 87.0, 87.1 and 86.3 s | 1.01 | 45.7, 46.4 and 46.1 |

So there is no difference, and both miss the goal of 86 s. A `stat` in an early start's mount takes 24 µs, against 3.7. The other interfaces were not timed.

## Tests that failed now and then

- The lossy lender was [N103](bugs/N103-lossy-lender-holds-up-every-load.md). With the fix it failed once more, at 15 s against 13, while the load average was near 200. The wait grows with the time that a call takes.
- `a_loader_and_a_lender_whose_mounts_hang…` passed 288 of 288 runs at a load average of 37, in 8.6 s at most. With 30 at once on four cores, 15 of 90 passed its 12 s, with no stalled read among them: the test's throttled storage loses rate when it is woken late. It is unchanged.
- `agents_that_start_with_their_loads_meet_in_etcd…` passed 160 of 160 runs on eight cores. Its cause was not found.
- `a_denied_load_waits_for_its_lender_to_come_back` once exited with 77, two seconds after its paused lender resumed, at that load of 200. That was N210.
- Q210 to Q212 are three more. A separate reading found their changed tests as strict. It noted that Q211's rounds should cancel each other's rollouts, and that D222's expected failure has lost three checks of its fix.
- `a_reader_that_waits_for_a_hash…` kept touching a file until the agent replied, and failed if the agent made the file immutable first. It now stops then.
- **What most of them share** is that `scripts/test` ran all its stages at once, at a load average of 100 to 216 on 32 cores. When the host also took half of the CPU, three tests passed their time limits, which assume that an agent runs every second.
  Tests that watch a clock now run after the stages that only compute. No test's limit has changed, and the whole takes longer.
