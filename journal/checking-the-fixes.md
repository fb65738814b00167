# Checking the fixes

Someone who wrote none of the code ran the outside check and the first reproductions on the merged fixes. The outside check was written
from the documents alone. It plays 26 stretches on fleets of up to 24 real agents, records every call, and judges the record against
[the list of promises](../docs/promises.md). It is not `testing/checker`, and is not in this repository.

**No run showed a wrong byte, a mix, a broken lease or a lost confirmation. The latest build checked, a82f114, broke promises 4, 5, 6 and 30.**
Promise 13, which every earlier run broke, held. Later commits were not checked in this way, and some of them change the chain.

## The outside check on a82f114

Three whole runs, and twenty of `calm-uneven` alone, five at a time, all side by side on fresh seeds. None was repeated. It was a release build without link-time optimisation,
on 32 cores at a load of 53 to 171. The rig saw no process starved.

| seed | 92665 | 540491 | 759183 | twenty of `calm-uneven` |
| --- | --- | --- | --- | --- |
| calls, and `run`s among them | 12,779 and 5,574 | 12,696 and 5,304 | 12,640 and 5,391 | |
| faults | 859 | 853 | 877 | none |
| promises held, broken, inconclusive | 44, 2, 0 | 45, 0, 1 | 44, 2, 0 | |
| 4. Loads finish | broken, 1 of 5,109 | held | held | broken, 2 of 465 |
| 5. One read for each domain | held | inconclusive, 1 of 55 | held | broken 1 and inconclusive 11, of 41 |
| 6. A slow node stalls nobody | broken, 1 of 152 | held | broken, 3 of 152 | |
| 30. `evict` refuses just what is in use | held | held | broken, 1 of 2,420 | |
| 33. `status` tells the truth: verdicts, all held | 1,325 | 1,491 | 1,374 | |

The same 14 promises as below were not exercised. Promise 33 is judged only on listings that exit with 0, and an incomplete one now exits with 1. Of 2,814 fleet listings
that reached an agent, 1,222 did so and went unjudged. Earlier runs gave 1,434 to 1,562 verdicts. The causes below come from the logs and the code; none was reproduced.

| promise | seed | what happened |
| --- | --- | --- |
| 4 | 611529 | **Probably new.** A node at 25 kB/s was "fetching" its last chunk for 143 s, while a fast rack mate had the whole version. That chunk takes 11 s, and for 125 s no other load was left. The node logged nothing, and the rig saw no silent connection after 78 s. Cause unknown. |
| 4 | 559257, 92665 | A fast node whose rack's planner had 25 kB/s waited 70.9 s and 62.9 s for its last chunk. [P12](bugs/P12-a-minute-without-a-chunk.md). |
| 5 | 680642 | **New, or [R8](bugs/R8-slow-lender.md) again.** A lender that had always had 25 kB/s read a chunk, and a fast mate read it again 10.4 s later, with no proof logged. The lender's probe probably gave it up. In the same load, another slow planner took its mate's sound link for fallen ([R1](bugs/R1-false-fall.md)), and its rack read chunks again. |
| 5, inconclusive | 561703, 852180, 949428 | The same pattern of a slow lender, but after a silent connection. |
| 5, inconclusive | 432993 (twice), 540491 | A slow planner went alone, on the proof that another rack's planner "gives errors or wrong bytes". Nothing did: its own link was probably full. Akin to [R7](bugs/R7-silence-by-line.md). That proof was logged in 11 of the 23 plays of `calm-uneven`. |
| 5, inconclusive | 2117, 273956, 319411, 365709, 611529, 852180 | A slow node gave up a read after 6 to 10 s without a byte, as its link lost packets. That silence counts as a failure. |
| 6 | 92665, 759183 (twice) | An idle planner fell to 1 Mbit/s and lent a read of 1 MiB. Its borrower was held up for 19.2, 19.6 and 17.8 s. The first two ended as the rig mended the link, after 20 s, and might have lasted longer. [P6](bugs/P6-collapsed-loader.md), but worse than it states: those two had a queue of 1 s, not 4. |
| 6 | 759183 | A loading planner fell behind a queue of 4 s, and held up its mate for 15.5 s. P6. |
| 30 | 759183 | **New, and minor.** In `churn`, `evict --dry-run` exited with 76, "being loaded", on a node that was only starting a `prefetch` for another rack. `Rollouts::start` looks the manifest up through a load, which `evict` counts. |

## The project's own checker on 58ed6a6

Someone who wrote none of the code ran [`testing/checker`](../testing/checker/README.md) on a release build without link-time optimisation, on 32 cores at a load of 50 to 117.
These are all the runs, and none was repeated to get a pass. **No run showed a wrong byte, a mix or a broken lease. Promise 5 broke once, and promise 6 in 3 of 280 races.**

| stretches | seeds | outcome |
| --- | --- | --- |
| all but `upgrade`: 637 faults, 5,480 loads | 274241, 340118, 736393 | 340118 failed in `delays` |
| `upgrade`, to this code built as protocol 9 | the same | passed |
| `mirrors` | 7301, 105196, 118031, 168671, 346299, 470202, 470368, 532812, 580051, 899294, 977592 | passed |
| `crawl` | the same | 105196, 470202 and 580051 failed |
| `upgrade`, from fe1f93d and back | 274241 | failed, with 11 breaches |
| `crawl`, with an attempt at P6b that was then dropped | the same eleven | 346299 and 580051 failed |

| failure | cause |
| --- | --- |
| `delays` 340118: a rack read 3 chunks again | Links that had moved 1.2 s away, with jitter, were taken for fallen. [R1](bugs/R1-false-fall.md), in a way that it did not list. |
| `crawl` 470202 and 105196: 21.9 s and 10.2 s | **New.** The healthy node had crawled in an earlier race, and was still taken for fallen: [P6b](bugs/P6b-healed-link-stays-fallen.md). The first ended only as the rig mended the link. In the second the fleet's planner crawled too, so that may not be the whole cause. |
| `crawl` 580051: 10.1 s. With the attempt, 11.9 s, and 20.5 s on 346299 | The crawler had just been restarted, so its link had always been slow, and its rack waited for the few chunks that it had read. [P5](bugs/P5-collapsed-holder.md), which now has a test for that. |
| From fe1f93d: 9 breaches for a split fleet | As documented: protocols 4 and 8 refuse each other, and each kind reads its own copy. Every load ended, with the right bytes, and every lease held. |
| Back to fe1f93d: two tiers passed their caps, by under 1% | That build does not count the half-filled files that this one leaves. By hand, it held 30 MiB under a cap of 22 MB, and this build then freed them. The changelog says to let loads finish first. |

So `crawl` would fail about one run of `scripts/test` in five, and stays out of it, as it always was. [The simulator plays its roles](../testing/sim/tests/sim/crawl.rs) instead, with the same links, sizes and limit:
792 runs, of which the slowest takes under 9 s. Three of those five tests fail at fe1f93d. A later one shows P6b. TCP's losses are not in them.

In a fresh clone, `scripts/test-quickstart`, `cargo lab demo` and `pip install ./python` worked. So did the README's other commands, for a user without rights.

The rows for promises 4 to 6 were since reproduced, on these seeds or others, and led to [P12c](bugs/P12c-slow-link-begins-again.md), [R8a](bugs/R8a-slow-lender-drowned-in-ballast.md), [R1a](bugs/R1a-slow-peers-look-like-a-fall.md),
[R7c](bugs/R7c-lost-packets-taken-for-errors.md), [P6c](bugs/P6c-collapsed-lender-with-a-short-queue.md) and [P6d](bugs/P6d-lender-collapses-while-sending.md). The author of those fixes then played 32 fresh seeds of `calm-uneven`, the first 20 before P6d.
Promise 4 held in all. Promise 5 held in 25 and was inconclusive in 7, where a rack read again after a silent connection. Of five fresh seeds of `collapse` before P6d, one broke promise 6. Three more held after it.

## The checker's `crawl` and `delays` on 2e9cb9e

The author of the fixes for [P6b](bugs/P6b-healed-link-stays-fallen.md) and [R1b](bugs/R1b-distance-taken-for-a-queue.md) ran these, on release builds without link-time optimisation, on 32 cores. These are all the runs, in order.
"Before" is 828936f with added logging, and "a draft" is both fixes with the same logging. The 13 seeds are 470202, 105196, 7301 and ten fresh ones:
296022, 330772, 409181, 506308, 700257, 731828, 773191, 814265, 815633 and 986870.

| stretch | build | load | seeds | outcome |
| --- | --- | --- | --- | --- |
| `delays`, changed to four cases in mid-load | before | under 160 | 1 to 8 | 359 false verdicts, and second reads in 4 seeds. The slowest load took 112 s. |
| the same | a draft | about 150 | 1 to 10 | One false verdict, and no second read. The slowest took 105 s. |
| `crawl` | before | under 160 | 1 to 6 | 1 and 5 failed: 3 of 120 races, up to 19.7 s |
| `crawl` | a draft | about 150 | 1 to 6 | 4 and 5 failed: 13.1 and 16.9 s, each beside a crawler that had just been restarted ([P5](bugs/P5-collapsed-holder.md)) |
| `crawl` | fixed | 220 to 375 | the 13 | **All failed:** 77 of 260 races, up to 30.7 s. On 815633 a rack also read 3 chunks again in `thrash`, after its kernel had shown an agent as dead or paused. That was not traced further. |
| `delays` | fixed | 220 to 375 | 340118, 927626, 195811, 995870 | No false fall, and no second read. **The last two failed:** with all nodes moved 1.6 s away in mid-load, loads took 149 and 126 s, against a limit of 120. |
| `crawl` | before | 150 to 220 | 470202, 105196, 7301, 731828 | The first two failed: 10.2 and 16.1 s |
| `crawl`, at the same time | fixed | 150 to 220 | the same four | passed, in at most 8.9 s |
| `crawl` | fixed | 90 to 150 | the other nine | passed, in at most 8.1 s |

The last three rows repeat seeds that had failed, to tell the machine's load from the fixes. The median race took 7.2 s at the highest load, and otherwise 2.7 to 2.9 s on every build.
An agent that is short of CPU judges no link, which may explain it. The old build was not run at that load, and the two slow runs of `delays` were not repeated, so the fix may have a part in those.

In the simulator, 250 fresh seeds of each of eleven families broke no promise, before or after. Two had a false proof each time. The slowest load was over 3 s quicker in 11, and over 3 s slower in 11.

## The checker's rollouts and fleet commands on 12ac86a

`rollouts`, `orders`, `commands` and `fleets` showed no breach on the fresh seeds 612488, 629616 and 691853: twelve clusters at once, with a debug build, at a load of up to 360. **Five of the twelve failed earlier, on promise 5 in `thrash`,** where agents took each other for paused.
They were probably starved: it took 61 to 126 s. Played once more to find that out, with three clusters and only `commands` after it, it took 5 to 7 s, and each seed passed.

## Earlier runs of the outside check

These are all the earlier runs. Each build was a release build without link-time optimisation, on 32 cores that other work kept busy.
The rig itself was never starved. One run of a build shows little about rare faults: 4, 6 and 41 held in the first run, broke in the second and held in the third,
which had the quietest machine.

| | first run | second run | third run |
| --- | --- | --- | --- |
| build | 4a2b87a | 8bf6d1e, with the chain's fixes that end at 8da83f5 | e876be8 |
| seed | 82962 | 965051 | 56034 |
| load average | 24 to 96 | 40 to 117 | 4 to 31 |
| calls, and `run`s among them | 18,052 and 7,530 | 17,875 and 7,549 | 19,616 and 8,025 |
| faults | 885 | 883 | 893 |
| of those: misleading storage, crashes, reboots | 334, 173, 89 | 328, 181, 76 | 334, 183, 91 |
| reads of storage | 30,905 | 31,869 | 32,310 |
| promises held, broken, inconclusive | 43, 2, 1 | 41, 4, 1 | 44, 1, 1 |

| promise | run | verdict | what happened |
| --- | --- | --- | --- |
| 4. Loads finish | second | broken, 1 of 7,213 | In `calm-uneven`, a fast node got no chunk for 62.4 s, and took 100 s over 1 MB. Its rack's planner, on a link of 25 kB/s, had read some of the chunks. [P12](bugs/P12-a-minute-without-a-chunk.md), which is open. |
| 5. One read for each domain | all | inconclusive, 1 of 51, 1 of 47 and 1 of 49 | In `calm-uneven`, a rack read one chunk again, after 9 s, 11 s and 6 s. A connection had been silent (storage's twice, then a rack mate's), which counts as a failure. |
| 6. A slow node stalls nobody | second | broken, 1 of 152 | In `collapse`, the first loader fell to 1 Mbit/s behind a queue of 4 s, and held up its rack mate for 16.1 s. It was judged silent after 2 s, but written off only 14 s later. The rack then read 7 chunks again, and the load ended. [P6](bugs/P6-collapsed-loader.md), which is open. |
| 12. One node's trouble is its own | first | broken, 1 of 354 | In `denied`, two nodes each lacked a file, and a third node's load exited with 65 after 4 s. That build lacked the fix of [P10](bugs/P10-each-lacks-a-file.md). The promise held in the later runs. |
| 13. A shared link | first, second | broken, 4 of 16 each time | In `flood`, behind queues of 1 s, loads got 20 to 65 kB/s where a plain download got 212 to 540. Once, with the holder's link flooded, it was 97 against 3,726. [P13](bugs/P13-flooded-link.md), which is open. |
| 13. A shared link | third | broken, 2 of 16 | In `flood`, behind queues of 1 s, a load got 28 kB/s against 399 with its rack's link flooded, and 70 against 287 with its own. P13 again. The first is a fourteenth, a little worse than the twelfth that P13 states. |
| 41. `--no-wait` | second | broken, 1 of 40 | In `storm`, 1 MB was refused with 20 MB of RAM free, behind a load that waited for the accelerator. New: [H21a](bugs/H21a-accel-waiter-holds-up-ram.md), since fixed. |
| 10, 19, 20, 21, 26, 27, 34, 38, 47, 48, 54, 57, 58, 59 | all | not exercised | The list names what checks each of them here. |

Nothing checked the count of readers in promise 20, or a cap on storage that several nodes share. Both now have tests, and the first
found [P7a](bugs/P7a-small-budget-of-readers.md), which has since been fixed.

## Real engines on 58ed6a6 and 6280e57

vLLM 0.32 on a CPU and transformers 5.19, with debug builds, at a load of 50 to 110. The first build was checked by someone who wrote none of it. The second has that person's
[fixes to the Python package](hostile-review.md#run-and-the-python-package). These are all the runs.

| what | 58ed6a6 | 6280e57 |
| --- | --- | --- |
| the 14 tests of `scripts/test-engines` | passed | passed, in two halves, with the package on `PYTHONPATH` |
| W2's three first reproductions | fixed | fixed |
| W3: vLLM through a folder of links, with a late projection | the same embedding, twice | the same, twice |
| W4: a swap to a version that lacks a shard, with an index and without | refused; the same text and log-probability as before, and after a whole swap and back | only the test above, without an index |
| W3's and W4's first reproductions | fixed, W3's with its control mended; as it is, that control fails | the same |

Seconds until `vllm serve` and its workers were gone, on 58ed6a6. Each run had the right exit code, and left no process.

| from | an ordinary process | process 1 |
| --- | --- | --- |
| the first corrupt byte that storage sent | 12.5, 13.3, 13.4 | 13.2, 13.1, 13.4 |
| the deadline of `--timeout` | 10.4, 10.4, 10.6 | 10.3, 10.3, 10.4 |
| the release of all nine shards, of which the last was corrupt | 18.4, 17.7, 16.9 | 16.0, 15.0, 16.4 |

The last row ran first, and all six failed its limit of 15 s. Its clock started before anything had failed: in the first row's runs, the corrupt shard was read 3 to 5 s after the release.
In all 18 runs, the end came 10.2 to 10.8 s after `run` gave the cause.

## The first reproductions

All 144 ran on the first build, three of them with real engines. **140 said fixed.**

| the other four | why |
| --- | --- |
| [P8](bugs/P8-busy-lender.md), [P9](bugs/P9-clock-fails-a-load.md) | The bugs lived, since that build lacked their fixes. Both say fixed on the second. |
| The one in which a writer to etcd steals models | Its test peer speaks protocol 4, so its control fails. A mended copy says fixed on both builds. |
| [W3](bugs/W3-links-hide-late-files.md) | Its control no longer holds, because of W2's fix. A mended copy says fixed on both builds. It failed its control once, when given the first build with a later Python package. |

An agent now refuses that test peer, so "fixed" proves nothing in the other scripts that use it. Their mended copies speak protocol 6, and say fixed
on both builds.

On the second build, the scripts for stalled loads ran again: 16 of 17 runs said fixed. The one for [P5](bugs/P5-collapsed-holder.md), which is open, ran twice.
Once an agent's first load took 10 s, and once it was not done after 40 s.

On the third build, 141 ran: all but the three with real engines. **139 said fixed, and none showed a bug.** The other two failed their controls,
as on the first build: the writer to etcd, and W3. The mended copies of both say fixed, as do the other 15 scripts in the set with the mended
test peer, and one that starts vLLM through a folder of links. That one ran twice, with an older Python package and with the current one, and said fixed
both times. P5's first load took 9 s.

On a82f114, all 144 ran once, the three with real engines on that commit's Python package. **142 said fixed, and none showed a bug.** The same two failed their controls.
The ten that use the test peer of protocol 4, the writer to etcd among them, prove nothing as they are. Their mended copies speak protocol 8, and those that attack first check that the agent decodes their messages.
All 16 scripts of that set said fixed, as did the mended W3 and the one that starts vLLM through links.

On 58ed6a6, the 13 scripts for stalled loads and second reads ran once, at a load of 64 to 100. All said fixed. P5's first load took 11 s, which is over its 10.

## The external judge on 58ed6a6

A release build without link-time optimisation, on 32 cores at a load of 52 to 112. These are all the runs. **No promise was broken, but 6 of 12 runs missed a limit.**
Those that missed were then played on fe1f93d, with the rest of `bad-neighbour`, at a load of 57 to 90.

| scenario and figure | limit | seed 9101 | 9102 | 9103 | on fe1f93d |
| --- | --: | --: | --: | --: | --- |
| `stragglers`: the slowest of three phases, s | 18 | 17.0 | 17.0 | 16.9 | |
| `partitions`: copies read beside a slow rack | 1.3 | 1.09 | **1.81** | 1.13 | 1.24 on 9102, where a node that was cut off took **83 s** against 70 |
| `bad-neighbour`: copies read beside a stale mirror | 1.2 | **1.203** | 1.16 | **1.203** | 1.10, 1.08, 1.12 |
| `collapse`: with no fault, s | 3 | 2.5 | **3.03** | 2.7 | **3.2**, 2.6, 2.7 |
| `collapse`: fallen from the start, s | 6 | 5.4 | **6.1** | 5.3 | **8.1**, 5.4, 5.1 |
| `collapse`: the only mate, s | 6 | **7.6** | 5.9 | **9.1** | **8.9**, **6.7**, **8.3** |

Every other figure was within its limit. The slow rack is [R9](bugs/R9-wasted-work.md), and the only mate [P6](bugs/P6-collapsed-loader.md), though within the 10 s of promise 6.
**The stale mirror costs about 0.09 copies more than before the fixes.** The extra reads are those of the rack that gets wrong bytes, where a node may read one bad chunk four times. Which fix did that was not found.
