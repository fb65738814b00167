# Checking the fixes

Someone who wrote none of the code ran the outside check and the first reproductions on the merged fixes. The outside check was written
from the documents alone. It plays 26 stretches on fleets of up to 24 real agents, records every call, and judges the record against
[the list of promises](../docs/promises.md). It is not `testing/checker`, and is not in this repository.

**No run showed a wrong byte, a mix, a broken lease or a lost confirmation. One run on the final code, 42a253e, broke nothing. On da872ac, which lacks only the two lines of [L8s](bugs/L8s-waiting-rollout-is-blamed.md)'s fix, each of three runs broke one promise: 6 twice, and 4 once,** on an overloaded machine.
Of the earlier runs, those on 6a35f2d and 5a61420 broke nothing, and one each on cd463f6 and 893ef53 broke promise 6. Three on e23fd4a broke it in 3 of 456 trials, and promise 14, as an agent panicked ([since fixed](bugs/H36-restock-keeps-stale-chunks.md)).
0dca94f broke promises 5, 6, 11 and 15 while the machine's file locks were jammed ([S18](bugs/S18-readers-of-proc-locks.md)). [Separate reviews with checkers of their own](reviews-on-real-processes.md) broke more.

## The last outside check, on 42a253e

One whole run, on the fresh seed 523282, at a load of 85 to 146, by someone who wrote none of the code. **No promise broke:** 46 held, and 14 are never exercised, in 19,013 calls and 884 faults.
The checker's `rollouts` passed on the three seeds that had failed on da872ac. Later commits change only documents.

## The outside check on da872ac

Someone who wrote none of the code ran the outside check whole on three fresh seeds, with twenty fresh seeds of `calm-uneven` and the first reproductions beside them. The 32 cores were overloaded, at a load of 69 to 322 with a median of 216, part of it from work at idle priority. No limit was changed, and these are all the runs.
**Each whole run broke one promise: 6 twice, and 4 once. All three are known issues.** No reader saw a wrong byte, a mix or a broken lease, no confirmation was lost, and no agent crashed.

| seed | 382960 | 689972 | 854447 | twenty of `calm-uneven` |
| --- | --- | --- | --- | --- |
| calls, and `run`s among them | 17,695 and 7,672 | 17,587 and 7,415 | 17,612 and 7,585 | |
| faults | 886 | 890 | 869 | none |
| the rig was starved | 65 times, up to 1.2 s | 51, up to 1.8 s | 51, up to 1.1 s | |
| promises held, broken, inconclusive | 45, 1, 0 | 44, 1, 1 | 44, 1, 0 | none broken |
| 4. Loads finish | held | **broken, 1 of 7,100** | held | held |
| 5. One read for each domain | held | inconclusive, 1 of 44 | held | inconclusive, 5 of 50 |
| 6. A slow node stalls nobody | **broken, 1 of 152** | held | **broken, 1 of 152** | |

The twenty seeds were 138603, 148553, 150648, 161889, 247044, 322764, 353071, 372783, 390078, 396516, 397416, 460890, 529190, 615663, 697119, 800207, 891632, 912575, 917447 and 964969. Promises 10, 19, 20, 21, 26, 27, 34, 38, 47, 48, 54, 57, 58 and 59 are never exercised.
**On 854447, `stampede` did not finish,** so promise 7 went unjudged there. Its sandbox ended after 34 s, apparently by SIGKILL, and not for want of memory. That was not traced. Played once more, by itself, at a load of about 110, it broke nothing.

| promise | seed | what happened |
| --- | --- | --- |
| 6 | 382960, 854447 | A mate's link fell to 1 Mbit/s as a load began, and a healthy node was held up for 10.6 s in `collapse` and 12.7 s in `collapse-pair`, against 10. [P6](bugs/P6-collapsed-loader.md) covers both, and 2 of 456 trials is within the README's rate. |
| 4 | 689972 | In `calm-uneven`, a fast node got no chunk for 63 s, against 62. Its last chunk lay with nodes of other racks at 25 kB/s, and its own rack had not read it. The README's [P12](bugs/P12-a-minute-without-a-chunk.md) covers such links, **but this is the form that P12's fix was meant to end.** It showed in 1 of 23 plays. |
| 5, inconclusive | 689972, 150648, 161889, 322764, 396516, 397416 | In `calm-uneven`, a node at 25 kB/s gave up a read after 7 to 10 s without a byte, while connections were silent, and its rack read that chunk again. Such silence counts as a failure, as [R7](bugs/R7-silence-by-line.md) states. |

**Of the 144 first reproductions, 141 ran once: 136 said fixed, one showed a bug, and four failed their controls.** The three that need real engines were not run. None of the five is among the README's known issues. The copies below were run to find causes, and do not replace these verdicts.

| script | it said | what was found |
| --- | --- | --- |
| [H3](bugs/H3-logins-keep-etcd-down.md), logins keep etcd down | **bug:** none of 50 agents was back after 90 s, and etcd had used 26 s of CPU | Probably a starved etcd, but the script keeps no log. In copies that log, at a load of 137 to 220, the logins needed about 26 s of CPU, and ended almost together. Three plain ones said fixed, and so did one with etcd held to a third of a core. With a quarter it gave the same verdict, and all were back after 121 s. |
| [L10](bugs/L10-cancelled-rollout-returns.md), a frozen etcd member | **its control failed:** "rollouts stand just after their cancelling" | **Unexplained.** It says that if `status` lists a rollout, but also if `status` reports trouble with etcd, and it keeps no log. Ten copies that log, with 128 freezes at a load of 127 to 220, saw neither, and said fixed. |
| [W3](bugs/W3-links-hide-late-files.md), [H14](bugs/H14-silent-bucket.md) | their controls failed, as before | Copies with the same mends as before ran once, and said fixed. |
| [S1](bugs/S1-handshake-passed-on.md), a writer to etcd steals models | its control failed, as before | A copy whose test peer has the handshake of protocol 8 ran once, and said fixed. **The nine other scripts that refer to the old peer were not mended, so their "fixed" is no proof.** |

[P5](bugs/P5-collapsed-holder.md)'s script said fixed, though an agent's first load took 12 s, which is over promise 6's 10.

## The project's own checker and the external judge on da872ac

A release build without link-time optimisation, run by someone who wrote none of the code, on 32 overloaded cores. These are all the runs, and none was repeated.
**The checker's `rollouts` failed on every seed, which is new. Promise 6 broke in 2 of 280 races, and 4 of the judge's 12 runs missed a limit.** No run showed a wrong byte, a mix or a broken lease.

| stretches | seeds | load | outcome |
| --- | --- | --- | --- |
| all 23, apart, with `upgrade` to this code built as protocol 9 | 803110, 286454, 796757 | 73 to 322 | 66 of 69 passed. **`rollouts` failed three times.** |
| `crawl` and `mirrors` | 7301, 303802, 353599, 439660, 577081, 651813, 655860, 752416, 773621, 814144, 823072 | 125 to 240 | `mirrors` passed. In `crawl`, **577081 took 15.2 s**, beside a crawler that had just been restarted ([P5](bugs/P5-collapsed-holder.md)), and **814144 took 10.2 s**, beside its rack's collapsed planner ([P6](bugs/P6-collapsed-loader.md)). |
| `rollouts` on 6a35f2d, as a control | 286454 | 130 to 175 | passed |

In `rollouts`, a reader evicts a later rollout's version while an earlier rollout waits for room. The earlier one is then fetched whole, and evicted within 0.3 s, as the later one is staged again.
By reading, that comes from the second fix of [L8o](bugs/L8o-earlier-rollout-evicts-a-later-one.md), which blames a rollout that only waits. "The later one wins" allows the outcome, but the checker does not. It is [L8s](bugs/L8s-waiting-rollout-is-blamed.md), since fixed.
In `exhaustion` on 286454, an agent panicked twice for want of memory for a thread's stack. The checker, which causes that want, counted no breach.

The judge ran three at a time, at a load of 93 to 208, and found no promise broken.

| scenario and figure | limit | seed 441796 | 412686 | 851040 |
| --- | --: | --: | --: | --: |
| `stragglers`: the slowest of three phases, s | 18 | 17.3 | 17.1 | 17.2 |
| `partitions`: copies read beside a slow rack | 1.3 | 1.09 | 1.09 | 1.09 |
| `bad-neighbour`: beside a stale mirror, s | 7.8 | 7.0 | **8.3** | 7.2 |
| the same, for the nodes that have it, s | 7.8 | 7.1 | **8.2** | 7.1 |
| `collapse`: fallen from the start, s | 6 | **7.0** | **8.1** | 5.0 |
| `collapse`: the only mate, s | 6 | 5.5 | **6.7** | **9.1** |

Every other figure was within its limit. `collapse` is P6, though within the 10 s of promise 6. The stale mirror's miss, at a load of 137, was not traced.
In a fresh clone, `cargo lab demo` worked, and so did `cargo lab cluster` and the commands that it prints. `scripts/test` was not run.

## The outside check and the first reproductions on 6a35f2d

One whole run, on the fresh seed 376720, at a load of 40 to 158, by someone who wrote none of the code. **No promise broke:** 46 held, in 18,973 calls and 893 faults, and promise 6 in all 152 trials.
Beside it, 138 of 141 first reproductions said fixed, and those of W3, H14 and S1 failed their controls. Mended copies of the first two said fixed. P5's said fixed, though its first load took 12 s.

## The outside check and the first reproductions on 893ef53

One whole run of the check, on a fresh seed, with the first reproductions beside it, by someone who wrote none of the code. It was a release build without link-time optimisation, on 32 cores. No stretch was played again, and later commits were not checked in this way.
**Promise 6 broke once, with a wait of 11.0 s.** No reader saw a wrong byte, a mix or a broken lease, no confirmation was lost, and nothing crashed. The rig was never starved.

| seed | 552437 |
| --- | --- |
| load | 24 to 85, with a median of 34 |
| calls, and `run`s among them | 19,114 and 7,805 |
| faults | 880 |
| promises held, broken, inconclusive | 45, 1, 0 |
| 5. One read for each domain | held, all 59 |
| 6. A slow node stalls nobody | **broken, 1 of 152** |
| 14. Nothing crashes | held |

All 26 stretches finished. Promises 10, 19, 20, 21, 26, 27, 34, 38, 47, 48, 54, 57, 58 and 59 are never exercised.

| promise | what happened |
| --- | --- |
| 6 | In `collapse`, at a load of about 32, a loader's link fell to 1 Mbit/s as it began, behind a queue of 1 s, with chunks of 1 MiB. Its healthy mate, which planned for the rack, first judged it only slow, and for 3 s itself too. It had its proof 12 s after the fall, and then finished from storage, just before the rig mended the link. It was held up for 11.0 s. [P6](bugs/P6-collapsed-loader.md) covers this, at the rate and within the time that the README gives. |

**Of the 144 first reproductions, 141 ran once: 138 said fixed, none showed a bug, and three failed their controls.** The three that need real engines were not run.

| script | it said | what was found |
| --- | --- | --- |
| [H14](bugs/H14-silent-bucket.md), a silent bucket | **its control failed, though it had said fixed on 0dca94f** | The script's bucket answers `HEAD` with 501, and `tag` has sent one since [L15](bugs/L15-late-request-moves-a-tag-back.md)'s fix. So `tag` now fails on a bucket with no `HEAD`, which is part of S3. The control alone fails on cd463f6 too. A mended copy, whose bucket answers `HEAD` with 404, ran once and said fixed. |
| [W3](bugs/W3-links-hide-late-files.md) | its control failed, as on 0dca94f | No mended copy was run, so this run says nothing of W3. |
| A writer to etcd steals models | its control failed, as on 0dca94f | **So the ten scripts that use its old test peer prove nothing on this build either,** though the others among them count as fixed above. No mended copies were run. |

The three scripts that had failed in the jam on 0dca94f all said fixed: the compile cache, the paused watcher and the scrub.
[P5](bugs/P5-collapsed-holder.md)'s said fixed, though its first load took 13 s, which is over promise 6's 10. It had taken 11 s on 0dca94f, and P5 gives 8 to 15 s.

## The outside check on cd463f6

One whole run, on a fresh seed, by someone who wrote none of the code. It was a release build without link-time optimisation, on 32 busy cores. Nothing was played again, and later commits were not checked in this way.
**Promise 6 broke once, with a wait of 20.4 s.** No reader saw a wrong byte, a mix or a broken lease, no confirmation was lost, and nothing crashed. The rig was starved twice, for 0.5 s at most, and not in the stretch that broke.

| seed | 830615 |
| --- | --- |
| load | 51 to 150, with a median of 114 |
| calls, and `run`s among them | 18,476 and 7,633 |
| faults | 898 |
| promises held, broken, inconclusive | 45, 1, 0 |
| 5. One read for each domain | held, all 56 |
| 6. A slow node stalls nobody | **broken, 1 of 152** |
| 14. Nothing crashes | held |

All 26 stretches finished. Promises 10, 19, 20, 21, 26, 27, 34, 38, 47, 48, 54, 57, 58 and 59 are never exercised.

| promise | what happened |
| --- | --- |
| 6 | In `collapse-pair`, at a load of 143 to 150, a loader's link fell to 1 Mbit/s, behind a queue of 1 s, with chunks of 128 KiB. It had read 0.3 of the version. Its healthy mate, which planned for the rack, judged it only slow, then itself too, and never had a proof. So it read nothing again, and was held up for 20.4 s. **That wait ended only as the rig mended the link**, so it would have been longer. [P6](bugs/P6-collapsed-loader.md) covers this: a fellow loader whose small chunks keep coming. It had recorded that case with chunks of 32 KiB. |

**A false proof that broke no promise.** In the trial before, as the fallen link was mended, the mate's sound link was taken for fallen. The healed node read storage for what its mate held, and the rack read 1.9 copies.
Promise 5 does not apply, since a link had failed. It looks like [R1](bugs/R1-false-fall.md), which does not list this way. It was not traced, and the other trials were not searched for it.

## The outside check on e23fd4a and 5a61420

These are all the runs: whole, on fresh seeds, with release builds without link-time optimisation, on 32 cores. The first three ran side by side, partly beside the project's tests, two builds and the external judge.
The fourth played eight stretches at once, to cover [one later change to the chain](bugs/P12e-crawling-member-keeps-a-domain-waiting.md). The rig was never starved, and no sampled `flock` took 4 ms.

| seed | 372611 | 476106 | 507715 | 135773 |
| --- | --- | --- | --- | --- |
| build | e23fd4a | e23fd4a | e23fd4a | 5a61420 |
| load | 8 to 39 | 8 to 39 | 8 to 39 | 2 to 30 |
| calls, and `run`s among them | 17,951 and 7,461 | 18,067 and 7,459 | 19,557 and 8,069 | 19,358 and 8,002 |
| faults | 881 | 888 | 894 | 901 |
| promises held, broken, inconclusive | 45, 1, 0 | 45, 0, 1 | 45, 1, 0 | 46, 0, 0 |
| 5. One read for each domain | held | inconclusive, 1 of 50 | held | held |
| 6. A slow node stalls nobody | held | held | **broken, 3 of 152** | held |
| 14. Nothing crashes | **broken, by one panic** | held | held | held |

The same 14 promises as below are never exercised.

| promise | seed | what happened |
| --- | --- | --- |
| 14 | 372611 | **New: no known issue covered it.** In `storm`, an agent aborted with "a chunk is fetched from one source at a time". Its link had just been down for 0.5 s, and a prefetch had yielded and begun again with restored chunks. |
| 6 | 507715 | A loader's link fell to 1 Mbit/s, and its mate was held up for 10.4 s in `collapse`, and 12.1 and 10.6 s in `collapse-pair`. The fallen node had planned for the rack in the last two. Each time the healthy node's own planner first judged a node only slow, and had its proof after 10 to 12 s. [P6](bugs/P6-collapsed-loader.md) covers this, at the rate and within the time that the README gives. |
| 5, inconclusive | 476106 | In `calm-uneven`, a node gave up a read after 11 s without a byte, as its link lost packets, and read those 38 kB again. That silence counts as a failure, as [R7](bugs/R7-silence-by-line.md) states. |

**The panic.** `Load::restock` changes what a load wants, and counts on each upstream being disconnected. Since 72b3229, one with a late fetch stays connected, and keeps chunks as ready that the load now has.
A unit test of that sequence gave the same panic on 5a61420, and passed once `restock` reviewed the upstreams. Neither build above has that fix, which is [H36](bugs/H36-restock-keeps-stale-chunks.md).

## The external judge on e23fd4a

These are all the runs, two at a time, at a load of 2 to 30. **No promise was broken, but `collapse` missed a limit on every seed.**

| scenario and figure | limit | seed 293045 | 500018 | 677123 |
| --- | --: | --: | --: | --: |
| `stragglers`: the slowest of three phases, s | 18 | 16.9 | 16.9 | 16.9 |
| `partitions`: copies read beside a slow rack | 1.3 | 1.09 | 1.08 | 1.08 |
| `bad-neighbour`: copies read beside a stale mirror | 1.2 | 1.09 | 1.11 | 1.08 |
| `collapse`: with no fault, s | 3 | 2.3 | 2.5 | 2.6 |
| `collapse`: fallen from the start, s | 6 | 5.9 | 3.4 | 5.6 |
| `collapse`: the only mate, s | 6 | **8.1** | **7.4** | **8.1** |

Every other figure was within its limit. The only mate is [P6](bugs/P6-collapsed-loader.md), though within the 10 s of promise 6.

The first reproduction "a compile cache must not deadlock its model", which had failed in the jam below, ran once on this build at a load of 19, and said fixed.

## The outside check on 0dca94f

Three whole runs, and twenty of `calm-uneven` alone, five at a time, all on fresh seeds and side by side with the first reproductions.
It was a release build without link-time optimisation, on 32 cores at a load of 123 to 379. The rig saw four threads wait for a processor, for 0.6 s at most, and none in a stretch that broke.

| seed | 530108 | 537332 | 859071 | twenty of `calm-uneven` |
| --- | --- | --- | --- | --- |
| calls, and `run`s among them | 10,350 and 4,278 | 10,612 and 4,533 | 10,475 and 4,480 | |
| faults | 872 | 853 | 875 | none |
| promises held and broken | 42, 3 | 42, 3 | 44, 1 | |
| 4. Loads finish | held | held | held | held, all 538 |
| 5. One read for each domain | **broken 5** and inconclusive 1, of 39 | **broken, 1 of 40** | **broken, 1 of 41** | inconclusive, 4 of 49 |
| 6. A slow node stalls nobody | **broken, 2 of 152** | **broken, 2 of 152** | held | |
| 11. Idle chains steal | held | **broken, 1 of 2** | held | |
| 15. About one read in all | **broken, 1.64 copies** | held | held | |

The twenty seeds were 181102, 231070, 282826, 369549, 398083, 400823, 495106, 581580, 588177, 653116, 665146, 735350, 803091, 825644, 833841, 853647, 877552, 892556, 922940 and 988957.

| promise | seed | what happened |
| --- | --- | --- |
| 5, 15 | all three | **New, as an effect of S18.** In `calm`, agents took each other for paused, logged that proof over 50 times a run, and changed planners again and again. Racks repeated up to 32 reads of a version. |
| 6, 11 | 530108, 537332 | In `chain`, healthy nodes were held up for 10.8 to 12.6 s. But the stretch's first load, with no fault, took 10 to 20 s where its links need 3. Probably S18, and not the slow node. |
| 5, inconclusive | 530108, 282826, 400823, 588177 | A node at 25 kB/s gave up a read after 6 to 8 s without a byte, as its link lost packets. That silence counts as a failure. [R7](bugs/R7-silence-by-line.md) states it. |
| 5, inconclusive | 653116 | A planner at 25 kB/s took its mate's sound link for fallen, dropped a read of its own, and made it again. Its connections had been silent, but the proof was false. [R1](bugs/R1-false-fall.md), of the kind that [R1a](bugs/R1a-slow-peers-look-like-a-fall.md) made rarer. |

**The jam.** Just after those breaches, a `flock` took 45 ms, and about a hundred threads waited for the kernel's lock on file locks. `/proc/locks` had 1,200 lines.
Its readers were the cache's tests, run by others, and agents, the check's own among them. The rig cannot see such a wait, as it is not for a processor.
To test that cause, `calm` and `chain` were played again while the agents' threads were sampled. These plays do not replace the verdicts above, which were not sampled.

| seeds | load | median `flock` | an agent's main thread waited for that lock, in `calm` | outcome |
| --- | --- | --- | --- | --- |
| 530108 | 200 to 235 | 18 to 53 ms | 132 times for a second or more, and up to 8.8 s | promise 5 broke again, in `calm` |
| all three | 135 to 160 | under 0.1 ms | twice, and up to 1.3 s | all held, and nobody was taken for paused |

**What went unjudged.** Promises 10, 19, 20, 21, 26, 27, 34, 38, 47, 48, 54, 57, 58 and 59 are never exercised. In the jam, 52 was not either, and 33 got only 50 to 84 verdicts a run.
Both held in the last three plays, with over 1,100 verdicts each. Promise 33 is judged only on listings that exit with 0. In `lapses`, straight after etcd's troubles, none did:
all 576 said that agents may still be registering, though 568 had every node. Every `pin` and `unpin` there exited with 1 too.

## The first reproductions on 0dca94f

All 144 ran once, beside the runs above, three of them with real engines and that commit's Python package. **139 said fixed, one showed a bug, and four failed their controls.**

| script | it said | what was found |
| --- | --- | --- |
| A compile cache must not deadlock its model | **bug:** both loads timed out, in the jam | It keeps no log, so the cause is not proven. Fifty copies said fixed: 6 plain, 4 starved and 40 with other timings. So did six with 50 to 200 ms added to each of the agent's `flock`s. Two with 300 ms gave the same verdict, with no deadlock: the first load was still fetching. |
| A paused watcher; the scrub of a deleted file | their controls failed, in the jam | Both wait for a fixed time. Run once more after the jam, both said fixed. |
| [W2](bugs/W2-engines-take-late-for-absent.md) on vLLM, with a late layer | fixed, but only because vLLM had timed out, in the jam | Run once more after it, vLLM gave the right embedding. |
| [W3](bugs/W3-links-hide-late-files.md) | its control failed, as ever since W2's fix | The mended copy said fixed. So did one on real vLLM, with an older Python package and with this one. |
| A writer to etcd steals models | its control failed, as ever | Its test peer speaks protocol 4, which agents refuse. **So the ten scripts that use that peer prove nothing on this build.** No mended copies were run. |

[P5](bugs/P5-collapsed-holder.md)'s said fixed, though its first load took 11 s, which is over promise 6's 10.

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

All were release builds without link-time optimisation, on 32 busy cores. This file's history has each run's details.

| build | seeds | load | held, broken, inconclusive | what broke |
| --- | --- | --- | --- | --- |
| 4a2b87a | 82962 | 24 to 96 | 43, 2, 1 | 12 ([P10](bugs/P10-each-lacks-a-file.md)) and 13 ([P13](bugs/P13-flooded-link.md)) |
| 8bf6d1e, with the chain's fixes up to 8da83f5 | 965051 | 40 to 117 | 41, 4, 1 | 4, with 62 s for a chunk ([P12](bugs/P12-a-minute-without-a-chunk.md)); 6, with 16 s ([P6](bugs/P6-collapsed-loader.md)); 13; and 41 ([H21a](bugs/H21a-accel-waiter-holds-up-ram.md)) |
| e876be8 | 56034 | 4 to 31 | 44, 1, 1 | 13 |
| a82f114 | 92665 | 53 to 171 | 44, 2, 0 | 4, with 63 s; and 6, with 19 s |
| a82f114 | 540491 | the same | 45, 0, 1 | nothing |
| a82f114 | 759183 | the same | 44, 2, 0 | 6, three times, with 15 to 20 s; and 30 ([T19a](bugs/T19a-lookup-counted-as-a-load.md)) |
| a82f114 | twenty of `calm-uneven` | the same | | 4, with 143 s (611529) and 71 s (559257); and 5 (680642), which was also inconclusive 11 times in 41 |

Each inconclusive verdict was on promise 5, in `calm-uneven`. The runs on a82f114 led to [P12c](bugs/P12c-slow-link-begins-again.md), [R8a](bugs/R8a-slow-lender-drowned-in-ballast.md), [R1a](bugs/R1a-slow-peers-look-like-a-fall.md),
[R7c](bugs/R7c-lost-packets-taken-for-errors.md), [P6c](bugs/P6c-collapsed-lender-with-a-short-queue.md) and [P6d](bugs/P6d-lender-collapses-while-sending.md). Their author then played 32 fresh seeds of `calm-uneven`: promise 4 held in all, and 5 was inconclusive in 7.
Of five seeds of `collapse` before P6d, one broke promise 6. Three held after it.

## Earlier runs of the first reproductions

On 4a2b87a, 140 of 144 said fixed. [P8](bugs/P8-busy-lender.md) and [P9](bugs/P9-clock-fails-a-load.md) were not yet fixed. On e876be8, 139 of 141 did, and on a82f114, 142 of 144.
Each time, the same two as above failed their controls. Mended copies of those, and of the other scripts with the old test peer, said fixed.
Only the scripts for stalls ran on the second build, and those and the ones for second reads on 58ed6a6. Each said fixed, but for one run of [P5](bugs/P5-collapsed-holder.md)'s, whose first load was not done after 40 s. Otherwise that took 9 to 11 s.

## The project's own checker on 58ed6a6

[`testing/checker`](../testing/checker/README.md), run by someone who wrote none of the code, at a load of 50 to 117. **Promise 5 broke once, and promise 6 in 3 of 280 races.**

| stretches | seeds | outcome |
| --- | --- | --- |
| all, with `upgrade` to this code built as protocol 9 | 274241, 340118, 736393 | 340118 failed in `delays`: far, jittery links were taken for fallen ([R1](bugs/R1-false-fall.md)) |
| `mirrors` | eleven | passed |
| `crawl` | the same eleven | 470202 and 105196 took 21.9 and 10.2 s ([P6b](bugs/P6b-healed-link-stays-fallen.md)), and 580051 took 10.1 s ([P5](bugs/P5-collapsed-holder.md)) |
| `crawl`, with an attempt at P6b that was dropped | the same eleven | 346299 and 580051 took 20.5 and 11.9 s |
| `upgrade`, from fe1f93d and back | 274241 | 9 breaches as protocols 4 and 8 refuse each other, which is documented. Back on fe1f93d, two tiers passed their caps by under 1%. Every load ended, with the right bytes |

So `crawl` would fail about one run of `scripts/test` in five, and stays out of it, as it always was. [The simulator plays its roles](../testing/sim/tests/sim/crawl.rs) instead, without TCP's losses.
In a fresh clone, the README's commands worked.

## Real engines on 58ed6a6 and 6280e57

With vLLM 0.32 on a CPU and transformers 5.19, at a load of 50 to 110, the 14 tests of `scripts/test-engines` passed on both builds, and the reproductions of W2, W3 (mended) and W4 said fixed.
On 58ed6a6, `vllm serve` and its workers were gone 12.5 to 13.4 s after the first corrupt byte, and 10.3 to 10.6 s after the deadline of `--timeout`, in six runs each.
Six runs before those failed their limit of 15 s, with 15.0 to 18.4 s. Their clock started as the shards were released, 3 to 5 s before the corrupt one was read.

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

Every other figure was within its limit. The slow rack is [R9c](bugs/R9c-slow-domain-taken-for-stuck.md), and the only mate [P6](bugs/P6-collapsed-loader.md), though within the 10 s of promise 6.
The stale mirror cost about 0.09 copies more than before the fixes: that is [W8e](bugs/W8e-wrong-chunk-read-four-times.md).

## The external judge after W8e and R9c

The same kind of build: e61a541 with those two fixes. The machine was overloaded throughout. These are all the runs of whole scenarios, on seeds 9101, 9102 and 9103.
**Only 8 of 21 met every limit.** In one, at a load of 360, five loads were still waiting at the 40 s timeout, which the judge calls broken, and a phase read 1.38 copies. Beside it, fe1f93d took up to 33 s.
Every other miss was of a time. No run was made on a quiet machine.

| scenario | played | load | limits missed | the figure in question |
| --- | --- | --: | --- | --- |
| `stragglers` | three at once | 175 | 0, 0, 0 | 17.0, 16.9, 16.9 s, against 18 |
| `collapse` | three at once | 166 | 0, 0, **1** | the only mate: 5.0, 4.9, **6.3** s, against 6 |
| `partitions` | three at once | 173 | **3, 3, 4**, with healthy nodes at up to 18 s against 13.5 | the slow rack: 1.13, 1.08, 1.08 copies, against 1.3 |
| `partitions` | beside fe1f93d | 137, 157, 284 | 0, **1, 5**; fe1f93d 1, 2, 5 | 1.12, 1.12, 1.05; fe1f93d 1.10, 1.10, 1.11 |
| `bad-neighbour` | three at once | 189 | **6, 6, 6**, at up to 9.2 s against 7.8 | the stale mirror: 1.10, 1.09, 1.09 copies, against 1.2 |
| `bad-neighbour` | beside fe1f93d | 362, 245, 213 | **9, 6, 5**; fe1f93d 8, 6, 5 | 1.09, 1.10, 1.10; fe1f93d 1.11, 1.07, 1.10 |
| `bad-neighbour` | one at a time | 172, 148, 141 | 0, 0, **2**, at 8.3 s against 7.8 | 1.13, 1.13, 1.07 |

Where both builds were short of CPU together, the new one was mostly the slower: by up to a fifth at a load of up to 284, and by up to a half at 360. That was not traced.
The only mate's 9.1 s on 58ed6a6 was a collapsed node that fell silent, and was written off only after the 5 s that promise 5 demands. It remains [P6](bugs/P6-collapsed-loader.md).
