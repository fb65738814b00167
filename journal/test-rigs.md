# One of each thing in the test rigs

Four rigs had grown up apart, with three judges of the promises, three sets of names for the same faults, and three ways to
limit a link. The lab was linked into the operator's binary, corrupting proxy and all. And the headline figures came from a judge
that is not in this repository. [testing/README.md](../testing/README.md) describes what there is now.

## Decisions

| question | options | choice, and why |
| --- | --- | --- |
| How does the lab leave the binary? | A cargo feature; a second program that contains the agent; a second program that builds and runs the first | The last. With a feature, the demo would overwrite `target/release/chainload` with a build that has the lab in it. This way the demo also runs exactly what operators install. `cargo lab` keeps it one command. |
| Which judge stays? | Drop the lab's `chaos`; drop the checker; let `chaos` write the checker's record | The last. The checker needs root and nine minutes a seed, so the tests cannot do without `chaos`, and the checker is the one written without sight of the code. It costs `chaos` a need for `python3`. The simulator keeps its own checks, since it has no bytes and sees every step. |
| One type for faults? | A shared enum; shared names | Names. Each rig can do only some faults, so with one enum each would reject many at run time, where today the compiler finds a missing case. The checker could not have used it anyway. |
| Which shaper stays? | The kernel's everywhere; the proxy everywhere | One for the kernel, shared by the checker and the benchmarks; `tc` shows the checker's queues to be exactly as before. The proxy stays for the lab, as the demo and the tests must run without root. |
| How are the figures reproduced? | Teach the lab about namespaces; grow the driver for separate machines | The driver. It already had `tc`, nginx and etcd. One scenario file now plays on one machine or on hundreds. |
| How do machines start together? | A time on the command line; a meeting at storage | The meeting. Times chosen ahead had [spoilt three runs](real-machines.md#what-went-wrong) when one overran into the next. |

One verdict changed its label: a reader that sees another version's file is now charged to promise 1, where `chaos` said promise 2.

## Does the new rig agree with the external judge?

One run each, on the core from before slow links were rebuilt. Other work kept the machine's load between 40 and 140 on 32
cores, so these check the rig and are not benchmarks. The two use the same scenario only where the row says so.

| scenario | this rig, s | the external judge, s |
| --- | --: | --: |
| `packed`, at 1/10,000 here and 1/5,000 there | 55.6 | 54.4, on a quiet machine |
| `scattered`, likewise | 58.3 | 55.6, on a quiet machine |
| `churn`, the same file | 20.8 | 19.4 |
| `trickle`: slowest and median | 28.2, 20.8 | 28.2, 20.9, on a scenario like it |
| `mixed`: the only holder at half speed | 26.4 | 26.7 |
| `two-dozen`: Chainload, and the plain ring | 18.9, 16.4 | 18.9, 17.4 |
| `sites` | 14.2 | |
| `weights`, on 48 nodes | 38.4 | |
| `serving`, with files arriving in no order | 97.9 | |

The ring is a fragile yardstick. It has no second path, so one stalled connection delays it for good: with 60,000-byte packets
and limits outside the machines, one run's slowest node took 20.3 s and its median 17.9. Compare with its best run.
