# What each of the old detectors bought

By 7e4c547, 38 mechanisms reacted to slowness. Each had been added to cure one seed or scenario, and nobody knew which
were still needed. Before designing their replacement we put each behind a switch, on a scratch copy of c611e0d, and
played the same scenarios with it on and off. **Every figure here is simulated.** The switches were never committed.

## Method

- **Seeds:** 0 to 999 of the roomy, crowded and uneven families, 3,000 in all. A switch also notes whether its mechanism
  acted. We replayed the first 400 seeds in which it had, since the rest would play the same.
- **Shapes:** the 46 fleets and faults of `examples/shapes.rs`, at 1/1000 (160 MB in 200 kB chunks, the mean of two
  seeds) and at 100 Gb/s (100 GB in 32 MiB chunks, one seed). True 4 MiB chunks at that speed are only among the uneven seeds.
  A figure is the slowest healthy wait over that node's own floor, on and then off.
- **Tests:** the simulator's 51 hand-written scenarios.

Any switch deals a seed's timing anew, so some seeds get slower and some faster by chance. "Slower : faster" counts those
whose slowest healthy wait moved by a fifth and 0.2 s; only a lopsided pair means anything. Shapes are as noisy: the
mixed fleets move by up to a fifth under switches that do nothing elsewhere.

## Needed to finish at all

| mechanism | seeds in which it acted | stuck without it | tests that fail |
| --- | --: | --: | --: |
| stall and hang-up | 482 | 33 of 400, and 8 never fell idle and 2 panicked | 3 |
| domain stuck | 30 | 21 | 1 |
| stuck | 35 | 18 | 1 |
| border | 97 | 9 | |
| seeker | 192 | 4 | 1 |
| storage failures | 227 | 1 | 1 |
| flapping | 2 | 0 | 1 |

`stuck`, `domain stuck`, `border` and `flapping` all say "nothing has come for a while, so stop trusting the plan".

## Needed for speed

| mechanism | acted | slower : faster | the shape that shows it best | 1/1000 | 100 Gb/s |
| --- | --: | --: | --- | --: | --: |
| boycott | 84 | 6 : 2, 1 stuck | the only holder at 5% throughout | 1.18 → 20.3 | 1.19 → 20.3 |
| hunger (all bypassing) | 2,999 | 14 : 8 | one lone node at 5% | 1.06 → 2.89 | 1.07 → 4.59 |
| behind | 1,296 | 23 : 7 | nodes at a quarter and a tenth | 1.90 → 7.63 | 2.25 → 8.92 |
| steal | 1,995 | 32 : 17 | scattered racks, no fault | 1.07 → 3.22 | 1.06 → 2.22 |
| hurry | 1,610 | 36 : 4 | arrivals over 25 s | 1.07 → 2.91 | 1.14 → 3.13 |
| slow domain | 381 | 8 : 13 | one uplink at 5% | 1.08 → 2.24 | 1.10 → 2.00 |
| slow member* | 178 | 14 : 1 | scattered nodes at 5% | 1.11 → 1.33 | 1.12 → 4.31 |
| halved | 392 | 6 : 4 | scattered nodes at a half | 1.22 → 1.65 | 1.26 → 1.68 |
| claim | 2,992 | 11 : 15 | arrivals over 6 s | 1.10 → 1.55 | 1.14 → 1.48 |

\* The verdict "slow" within a domain. The list of 38 left it out.

The boycott is dear: in the seeds where it acts, racks read 6,897 chunks twice with it and 972 without.

## Worth a little

| mechanism | acted | slower : faster | what it bought |
| --- | --: | --: | --- |
| two accusers | 39 | 10 : 2 | Its seeds are 21% slower without it, and one test fails. |
| abort | 475 | 23 : 6 | One of four holders at 5%: 1.25 → 1.45, and 1.21 → 1.28 at 100 Gb/s. |
| shun | 440 | 28 : 14 | Its seeds are 3% slower, with 22% more second reads. |
| silent | 789 | 15 : 4 | Frozen nodes in scattered racks: 1.11 → 1.19. |
| herald | 213 | 13 : 7 | Its seeds are 2% slower. |
| read-ahead | 2,175 | 4 : 5 | Second reads after failures double without it, from 2,289 to 4,875. |
| pause | 712 | 21 : 24 | 18% more second reads without it. |
| slow to send | 667 | 8 : 7 | Nodes at a half: 1.64 → 1.92. One of four holders at 5%: 1.25 → 1.34. |
| offer gap | 1,641 | 4 : 4 | One frozen node at 100 Gb/s: 1.03 → 1.10. |
| lender probe | 31 | 1 : 0 | One test: the last chunks, stuck on a crawling lender. |

## Nothing that the seeds and shapes could tell from noise

| mechanism | acted | slower : faster | mechanism | acted | slower : faster |
| --- | --: | --: | --- | --: | --: |
| jam | 1,691 | 13 : 21 | silence | 113 | 0 : 0 |
| standby trials | 1,128 | 5 : 7 | echo | 103 | 3 : 4 |
| strikes | 937 | 1 : 2 | both crawl | 68 | 0 : 0 |
| late words | 844 | 0 : 0 | crawling | 65 | 1 : 0 |
| first word | 507 | 5 : 2 | away | 50 | 0 : 0 |
| futile aborts | 445 | 0 : 2 | choked | 45 | 1 : 2 |

None of these fails a test when it goes. They might have been covering for each other, so we also switched all twelve off
together, with `flapping` and `lender probe`, on all 3,000 seeds. None stuck, 80 were slower and 105 faster, and second
reads fell from 34,002 to 31,476. The shape that lost most was a third of the nodes at half speed: 1.64 → 1.84, and
2.23 → 2.65 at 100 Gb/s.

We nearly stopped there, and would have been wrong about two. The shapes' faults never heal and their buffers are shallow,
which had [hidden bugs before](crawling-nodes.md). So we also played rows of `examples/storms.rs`, whose faults heal mid-load
and whose buffers hold sixteen chunks. These are seconds over the floor, the mean and the worst of 16 seeds:

| switched off | three nodes at 1% | the fleet planner at 3% |
| --- | --: | --: |
| nothing | 2.4, 3.0 | 2.2, 2.8 |
| `choked` and `echo` | **6.0, 15.6** | **3.2, 5.4** |
| the other twelve | 2.5, 3.2 | 2.1, 2.8 |

So a node does need one way to notice that its own link has collapsed. With nodes at 5%, or in scattered racks, the
fourteen made no difference.

`lender redial` lives in the relay, which the simulator does not run, so it was not measured.

## What this does not show

- Several of the idle ones were added for seeds that come up [once in 100,000](simulator.md#seeds), behind an uplink so
  jammed that a chunk takes seconds. Three thousand seeds cannot speak for those.
- The simulator loses no packets, and a fifteen-way stall that real kernels showed on a crawling link never showed in it.
- With everything on, the old core broke promise 5, as it is now worded, in 8 uneven seeds and wherever a fellow loader had
  1% of its link from the start. With those fourteen off, the fellow's rack read nothing twice at 1/1000, and 6 seeds broke it.
  No switch brought the mixed fleets, at 1.6 to 2.3 times the floor, near it.
