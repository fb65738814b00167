# Testing at the limits

Each separate test was made by a model that had not written the code, with real processes, on a crowded machine. Each find has a control.

| tried | build | finds | losses or wrong answers | bred by a fix |
| --- | --- | --: | --: | --: |
| The core, with some 34,000 calls checked | 3f5ac4c8 | 5 | 0 | 0 |
| Clients and connectors | 3f5ac4c8 | 16 | 2 | 0 |
| The operator's tools | 3f5ac4c8 | 15 | 8 | 4 |
| The fixes of the record and the store | cc8197d3 | 7 | 6 | 3 |
| Cancelling by rate, the bucket and the data path | 89f03fc2 | 8 | 0 | 8 |
| Registries and the judging of links | ce7d9a7d to 129f1d6a | 7 | 0 | 6 |

No test saw a wrong byte. Of the 22 finds in the changes, 17 were bred by them. The fixes for one node at its limits, the later mends of the record, and each mend of those 17 had at most their finder's scripts run again.
The source grew by about 3,000 lines, where each change was meant to replace a mechanism.

**Undone:** the [record's gaps](bugs/F306-restore-and-many-commands-lose-a-declaration.md), refusing to start with an unreachable address, a shorter stay for an adapter's planner, and two changes of the data path.

**Changed tests.** A separate reading found the judges' new excuse for an outpaced read too wide in three ways, and those were narrowed. Both judges still take a peer's rate for any version, as promise 5's sentence does.
The test of the cap now has seven versions where it had up to 59, and that of declared tags exempts the later racks of a large fleet. Those two were not restored.
The test of long lists has a bound of its own for the new list of chunks' lengths. A test of `tar` and `cp` failed in a fifth of its runs, on 0.4.0 too, for C1b and C301. It now allows those two complaints. Each bug has an expected failure, though C1b's is of another of its cases.
The test of a rollout beside waiting servers now cancels each round's rollout: see [P26](bugs/P26-rollout-outranks-waiting-servers.md). That edit, and the last form of the test of `cp`, have had no separate reading.

## Earlier breaches of the outside check

[Those that were not traced](testing-the-third-fixes.md#the-outside-check-of-the-promises) were played again on 3f5ac4c8, with the same seed.

| promise | what it was |
| --- | --- |
| 192, 195, 204 | Gone, so probably F220. |
| 148, 202 | [K14](bugs/K14-relabelled-node-is-not-named.md), and S307. |
| 193, 66 | A node loaded a version while etcd was down, and was stopped before it returned. It keeps that copy against a later eviction, since neither saw the other. `status` names only one such version of a node's. |
| 32, 147, 137 | As intended: an unknown outcome is 74, and a spare has the pins. |

## Slow and lossy links, on a crowded machine

These are an outside judge's phases, in seconds, with no machine to themselves.

| phase | limit | before the judging of links changed | after |
| --- | --: | --- | --- |
| The only rack peer's link collapses | 6 | 6.3 to 12.1 in 11 runs | 4.6 to 7.7 in 11 |
| The oldest members lose packets | 29.3 | 28.5, 31.9 | 30.6, 35.5, 37.1 |
| Nodes are starved | 50.5 | not run | 71.6 |

## In turn with 0.4.0, on a quiet machine

The same judge played 2571b83c and 14045d9d in turn, three times each, on 32 cores. A star marks a missed limit. The ranges overlap, and 0.4.0's runs waited longer for their host, so these show no gain and cannot rule out a loss of 3%.

| phase, in seconds | limit | 0.4.0 | now | CPU-seconds a GB, before and now |
| --- | --: | --- | --- | --- |
| The oldest members lose packets | 29.3 | 46.0\*, 29.4\*, 36.2\* | 33.0\*, 31.4\*, 39.5\* | 42 to 48; 50 |
| Nodes are starved | 50.5 | 66.0\*, 69.4\*, 56.8\* | 60.7\*, 62.6\*, 59.4\* | 46 to 57; 49 to 59 |
| 400 restart with faults, until serving, on fresh seeds | 90 | 96.9\*, 97.0\*, 103.3\* | 88.6, 92.7\*, 95.3\* | 47 to 52; 49 to 51 |
| A relay at full rate | | 1.24, one run | 1.08, 1.20, 1.08 | 1.78; 1.67 to 1.78 |

Its other scenarios were not timed in turn.

## The outside check, after the changes

27 of its stretches ran on 7af149e5, fourteen at once, with seed 689637: 20,166 calls under 972 faults. Those for `gc`, tags, declarations and power cuts did not run.

| promise | stretch | what it saw | verdict |
| --- | --- | --- | --- |
| 6 | `collapse`, `collapse-pair` | A healthy node waited 14 and 18 s, in 2 of 227 trials. | P5 and P6. |
| 246 | `capped-readers` | Seven nodes read at once, for a budget of two. | P7e. |
| 32, 65 | `fleet` | A node had pinned a version, and answered that a later command had overtaken the `pin`. | [F400](bugs/F400-obeyed-order-is-called-overtaken.md). |
| 193, 66 | `admitted` | A node that had missed 261 evictions kept an evicted copy. | [F401](bugs/F401-stop-leaves-a-load-unsettled.md). |
| 193, 66 | `orders` | A node kept a copy against a later eviction. | It loaded while etcd was down, and lost its power 0.1 s later. Keeping wins. |
