# An independent check

`chainload chaos` and the simulator share their authors' blind spots. So [`testing/checker/`](../testing/checker/README.md) was written
from the documents and `--help` alone, in another language, with its own store, hashes and kernel-level partitions.
Its README lists the promises, what checks each, and what nothing checks.

## Runs

| build | seeds | storm | faults | loads | result |
| --- | --- | --: | --: | --: | --- |
| 08334bd | 1-4 | 40 s | 203 | 1,334 | no breach, on a first checker without `thrash` and `rollout` |
| deca074 | 5-10 | 60 s | 447 | 3,012 | seed 6: one chunk read twice by one rack |
| 39a9c77 | 6, 11-23 | none | 0 | 1,451 | no breach |
| 45fb160 | 24-27, and 25 again | 80 s | 518 | 2,970 | seed 25: the checker's own mistake, below |
| 5aca661 | 101-148 | 60 s | 3,425 | 23,168 | seeds 127 and 144 fail, below |
| 6dd7ce0 | 149-172 | 60 s | 1,758 | 12,240 | no breach |
| 6fc1b0e | 200-204 | none, `crawl` | 100 | 715 | all fail: 70 healthy loads waited for a crawler |
| 6fc1b0e | 210-224 | 60 s | 1,099 | 7,617 | seed 217: `run` exits with 77 as its agent restarts |
| 1d62e1b | 226-241, no `crawl` or `commands` | 60 s | 1,211 | 8,551 | seed 239: the same; 229 and 237: a rollout does not pause |
| 1e800c4 | 242-247, no `crawl` | 60 s | 468 | 3,293 | all fail the new case on the socket's permissions, and nothing else |
| 9d203ab | 300-319, 127 and 144 | 60 s | 1,684 | 12,645 | [four fail](#every-stretch-on-22-seeds-9d203ab): 300, 305, 307 and 317 |
| 740b4af | 300, 305, 307, 317, 320-327 | 60 s | 750 | 6,405 | [seed 317 fails again](#after-the-fixes-740b4af): 10.4 s beside a crawler |

In the first four rows, no reader saw a wrong byte or a mix, no lease was broken, no load stuck or failed without cause,
and no agent died unasked. Every planted lie was caught.
Those are 29 short runs of at most 12 agents; the later rows found what had escaped them.

## A chunk read twice with no fault (seed 6, deca074)

In the `thrash` stretch, three versions compete for memory that holds one or two.

| t | what happened |
| --: | --- |
| 17.57 | r1n2 is admitted, and starts fetching the version |
| 17.73-18.44 | r1n2 reads chunk 3 of `w-4.bin` from storage |
| 18.54-18.60 | r1n1 completes the version, serves its reader, and evicts it |
| 18.76 | the fleet's planner logs "every copy was lost" |
| 18.80 | r1n0, in the same rack, reads that chunk again |
| 18.83 | r1n2 completes the version |

The likely cause is that r1n2 read the chunk as a lender, and kept nothing although it was by then loading. If so,
promise 5's exception for a chunk that everyone has dropped covers it, but the read was avoidable. That cannot be
confirmed from outside, and the check stays as it is. It showed in 1 of 36 such stretches, and not when seed 6 ran on
39a9c77. Seeds 9 and 20 repeated two chunks and one in *different* racks, which the promise allows.

## A healthy node as slow as a crawling one (seed 8, deca074)

r1n0 took 56 s over a load that takes about one. The only other loader seen, r1n4, had a 1 Mbit/s link, and finished
6 s sooner. The planner at times judged r1n0 slow and r1n4 healthy. etcd was down, two other nodes were dead, one was
cut off and one had bad memory. No promise was broken, but the slowest healthy wait is the number that matters.

## The checker's own mistake (seed 25, 45fb160)

It reported 33.5 MB on a disk capped at 31.5 MB. The sample was taken while the agent was down, 70 ms after the checker
had put back an old copy of the disk, and its way of copying filled the holes of sparse files. The copy now keeps holes;
the check is unchanged. Seed 25 then passed, with two old disks put back, though on other nodes: timing differs between runs.

## Forty-eight seeds (5aca661)

The unchanged checker ran 48 new seeds, once each, up to 14 at a time on 12 shared cores; 46 passed. No reader saw a
wrong byte or a mix, no lease was broken, and in calm 106,096 chunks took 106,096 reads.

**Seed 144 breaks the checker's limit for promise 4.** Healthy r1n0 still waited after 123 s for a
load that takes about one. etcd was down, its rack-mate r1n1 was crawling and loading the same version, r1n4 was
partitioned and r0n2 was off. The load was not stuck: it had 4.3 of 5.7 MB and was advancing, "waiting for upstream
nodes to have more". A node in the other rack had finished some 90 s before. It looks like seed 8 above, a healthy
node paced by a crawling one; the crawl stretch, below, sets that up on purpose.

**Seed 127 shows a tier one page over its cap** (8,392,704 bytes against 8,388,608), very likely by the checker's hand.
The sample came 0.19 s after `bad_memory` wrote into that node's files, and such a write fills holes in a sparse file.
The agent had logged no load for 14 s. The record cannot prove it, so the seed counts as failed;
the experiment is below.

The README's commands, except `scripts/test`, were also run by a new user without root on a clean checkout (built
without LTO). The first, `cargo run --release -- demo`, failed because the workspace has two binaries; 6fdb714 corrects it.

## Seed 127: the fault took the page

On seed 127's cluster and node, at 6fc1b0e, a load was cancelled halfway, and a second version sized to fill the rest of
the 8 MiB tier. The agent was then frozen, so that only the checker could write, and `bad_memory` struck.

| injection | trials | over the cap before it | trials in which it took pages | over the cap after it |
| --- | --: | --: | --: | --: |
| a bit anywhere in a file | 20 | 0 | 13 | 8, three times at exactly seed 127's 8,392,704 bytes |
| a bit in a page that the file has | 20 | 0 | 0 | 0 |

So the old injection alone gives seed 127's symptom, with an agent that is within its cap. That node had been at exactly
its cap earlier in the run; what it held at the instant of the fault was not recorded.
The new injection makes the same draws, and moves a flip that would land in a hole onto real data. `caps_hold` is
unchanged. Noise in holes, which the old one tested by accident, now has its own case, on tiers with room for it.

## A healthy loader beside a crawling node

Random storms found this twice in about 100 seeds. [`crawl.py`](../testing/checker/cases/crawl.py) found it on every seed. One node's link
drops to 1 Mbit/s, at which a version takes 47 s, and one healthy node asks for a version that storage delivers in 1 s.
The README gives a bad node under a second, so 2 s is what the documents promise; the limit is 10 s, for a busy machine.
The link recovers after 20 s, so a longer wait means that the healthy node waited for that.

| the crawling node is | cases | over 10 s at 6fc1b0e | least and most, s |
| --- | --: | --: | --- |
| the only fellow loader | 30 | 25 | 2.4, 25.3 |
| a fellow loader in its rack, while another rack has a whole copy (as in seed 144) | 20 | 17 | 4.1, 34.4 |
| the only holder | 20 | 20 | 15.8, 32.2 |
| the rack's or the fleet's senior agent, loading another version | 20 | 8 | 2.7, 23.0 |
| the fleet's senior agent, idle | 10 | 0 | 1.2, 3.2 |

Half of the cases had etcd down; it failed either way. At 9d203ab, 3 of 440 cases are [still over 10 s](#every-stretch-on-22-seeds-9d203ab).

## The promises that were left unchecked

The documents were read afresh, and most of what can be seen from outside now has a scripted case. These come after the
storms and have their own generators, so old seeds draw what they drew. The checker's README lists what is still left.

Three breaches came of the new cases and seeds, all since fixed:

- **A waiting `run` could die when its agent restarted** (seeds 217 and 239, 2 of 37 with storms). It exits with 77, "this
  user may not open" the socket, within milliseconds of the agent's start. The socket appears with mode 755 and is given
  `--socket-mode` afterwards. `commands` now watches 30 starts for that, and saw it in 7 of 7 runs.
- **A rollout paused too late for a reader** (seeds 229 and 237, 2 of 24). By the log it yields only once the reader has
  its manifest, which took 1.5 and 2.1 s behind the rollout's own traffic. The rollout got all its chunks first, and the
  reader waited 6.8 and 7.5 s on a link that needs 4.1 s.
- **Only the head of the queue said which version it waited for** (seeds 206 and 209). 1d4b5e0 fixes it. The case first
  wanted the leased version's name, and now takes that of any version ahead, as the documents allow; both forms failed.

`evict` may no longer answer "not cached" for a version that `ls` has just shown in memory on a node with no load. That
would not have caught the bug that 6dd7ce0 fixed: on its parent, about 2,000 evictions straight after loads and
cancellations, with the disk tier on tmpfs and on a real disk, all gave the right answer.

## The socket and the rollout, fixed

Each has a test with real processes that failed first. The checker was not changed.

- **Exit 77** (d0e3a55). Listening came after `chmod`, but the kernel checks a socket's permissions before it checks for a
  listener. The socket is now made as `SOCKET.new`, under the agent's lock, and renamed into place. It is bound through its
  directory's descriptor, so that paths of 107 bytes still work. `commands` then passed on 10 of 10 seeds, two of which
  were 217 and 239 with their storms.
- **The late pause** (00e5b34). Only a reader that was filling counted as a rollout's rival. Now one that is fetching its
  manifest does too; a reader of a cached version still does not. `rollouts` then passed 32 of 32 runs, 229 and 237 twice each.
  Chunks already asked for still arrive, so the reader waited 5.1 s at the median, on a link that needs 4.1 s. Two waited
  6.9 and 8.1 s although the rollout had stopped at about half; those were not traced.

## The changed checks, reviewed by someone else

| change | experiment | verdict |
| --- | --- | --- |
| no flips in holes | old and new on 3,000 files: the same draws, the same bytes in files without holes, and every real page that the old one hit | as strict |
| the queue's case takes any version ahead | a load behind one other names no version: caught | wider than its draft, and what the documents ask |
| the cache's test of that wording | the same bug: caught | stricter |
| the simulator's rule for chunks in flight | four planted bugs on 5,000 crowded seeds fail 133, 119, 3 and 387; the first rule failed at most two more, and it fails two with no bug | as strict |
| "crossing once" skips runs in which the ledger evicted | uplink bytes counted thrice: caught on 49 of 500 roomy seeds either way, but on 1 of 2,000 crowded seeds against 26 | unchanged for roomy seeds, **looser for crowded ones**; replaced |
| "crossing once" excuses only what a whole rack has dropped (2b5d84f) | the same bug on 2,000 seeds a family: the same 212 roomy seeds fail at 6fc1b0e, before it and after it; 1 crowded seed fails before, and it and 11 more after; none fails with no bug | as strict for roomy seeds, stricter for crowded ones |

The new rule credits a dropped chunk whether or not it comes in again, so it catches less than one with no exemption:
11 crowded seeds against 24, at 9d203ab. It judges only runs with no fault and no scripted eviction, which are 307 of 2,000
roomy seeds and 50 of 2,000 crowded ones.

## Every stretch on 22 seeds (9d203ab)

The unchanged checker ran each seed once, up to 12 at a time on 20 shared cores. 18 passed, 127 and 144 among them.
Every planted lie was caught. **The commits after 9d203ab, fixes for these breaches included, were not in this round.**

| promise | what the record shows |
| --- | --- |
| 1 and 2: right bytes, one version | 9,701 loads served; no wrong byte and no mix |
| 3: leases and caps | none of 9,050 leases broken; none of 9,696 samples over a cap |
| 4: loads finish | **one load missed the 120 s limit**, still advancing; all 1,100 errors had a cause |
| 5: once for each domain | in calm, 57,295 chunks took 57,295 reads |
| a slow node holds up nobody | **3 of 440 healthy loads waited over 10 s** |
| the interface and the documents | **2 of 6,766 scripted expectations failed**; no agent died unasked |

The other 1,844 loads were killed by the checker before they were served. The healthy node's wait, where storage needs 1 s:

| the crawling node is | cases | median, s | 90th percentile, s | most, s | over 10 s |
| --- | --: | --: | --: | --: | --: |
| the only fellow loader | 132 | 4.4 | 7.2 | 8.8 | 0 |
| a fellow loader, while another rack has a copy | 88 | 4.6 | 5.9 | 7.9 | 0 |
| the only holder | 88 | 2.9 | 6.1 | 21.7 | 2 |
| a senior agent, loading another version | 88 | 4.0 | 6.7 | 10.9 | 1 |
| the fleet's senior agent, idle | 44 | 1.6 | 5.2 | 5.5 | 0 |

At 6fc1b0e 70 of 100 were over 10 s. But 383 of 440 are over 2 s, so such a node costs about three seconds, not under one.

- **Seed 305: a torn disk set a loader's pace.** With every fault healed, a load had 4.8 of 5.7 MB after 120 s. The
  rebooted holder found its chunks rotten one at a time, 1.65 s apart, and each was only then read from storage, 76 in all.
  The wait so grows with the number of rotten chunks.
- **Seed 307: the only holder crawled in another rack**, and the healthy node waited 20.8 s with etcd up and 21.7 s with it
  down, that is until the link recovered. Both times the holder's rack changed its planner during the load.
- **Seed 317: 10.9 s** beside its rack's senior agent, with etcd down. It got 5.7 of 5.8 MB and then waited seconds for the rest.
- **Seed 300: `prefetch` exited with 1**, twice, 7 s after one of three etcd members froze. The first time, etcd had been without a
  leader for five of those seconds. The second time an agent took 10.8 s to notice the silence, where the documents said 7 s.

## After the fixes (740b4af)

The unchanged checker ran those four seeds and eight new ones, once each, all at once on a busy machine. **11 passed, and
317 failed again.** Every planted lie was caught. 87229ba, which lowers the number of streams to a peer, came after this round.

| promise | what the record shows |
| --- | --- |
| 1 and 2: right bytes, one version | 5,066 loads served; no wrong byte and no mix |
| 3: leases and caps | none of 4,756 leases broken; none of 5,068 samples over a cap |
| 4: loads finish | none stuck; all 536 errors had a cause; the checker killed the other 803 |
| 5: once for each domain | in calm, 30,743 chunks took 30,747 reads; the four repeats were in `thrash`, by different racks |
| a slow node holds up nobody | **1 of 240 healthy loads waited over 10 s**; median 3.8 s, 90th percentile 6.7 s, 209 over 2 s |
| the interface and the documents | all 3,633 scripted expectations held; no agent died unasked |

A seed does not fix the timing, so a pass says little unless the case came up again:

| breach | answer | did it come up again? |
| --- | --- | --- |
| 305: a torn disk | f32e943 | In part. Of 16 torn disks, one left many rotten chunks on a node that was only a holder. It dropped all 24 within 10 ms, and the next loader took 0.8 s |
| 307: the only holder crawls in another rack | 7f07a4a | With etcd up. The holder changed its planner in 6 of 24 such cases, which took 3.8 to 6.7 s. None of the six had etcd down |
| 300: a frozen etcd member | 97e8de6 | Members were frozen 36 times, and every rollout worked. But only 2 of 66 failed before, so luck alone would pass one time in three. The documents now allow 19 s for noticing while etcd is late; the checker still waits 7 |
| 317: a crawling senior agent, etcd down | e493711, 740b4af | Yes, and **it is not cured** |

**Seed 317** took 10.4 s in the same case as before. Storage's record now points to a lent chunk, both times. The crawler
read one chunk, 2.9 s into the load, and every other chunk had been read by 4.1 s. The healthy node read that one itself
only at 10.3 s, logging "read failed", and was served at once. At 9d203ab the crawler also read one chunk, and nobody read it again.
So the read is now given up, but six seconds late; from outside we cannot tell whether by the new rule or by a timeout.

## The removed tests, reviewed by someone else

2256bd1 removed three simulator tests that their author had seen pass without their fixes; the review did not repeat that.
All three came in 6b64f93, and none existed at 6fc1b0e. Otherwise 9d203ab to 740b4af adds four tests and changes no
test's limit, seed or workload. One of the four replaces a removed test. The other two removals have no replacement:
four seeds that once hung, which only the long sweeps now play, and a holder whose 50 MB chunks take seconds.

## The council's build (733dfd6)

Seeds 317 and 328-338 ran every stretch, and 339-350 only `crawl`, once each, 12 at a time on a busy machine. **19 passed,
317 among them, and five failed, all beside a crawler.** Every planted lie was caught. In 6,747 loads served there was
no wrong byte, mix, broken lease or cap, or stuck load. In calm, 44,370 chunks took 44,370 reads.

Of 480 healthy loads beside a crawler, **5 waited over 10 s**; the median was 3.9 s, the 90th percentile 6.6 s, and 416 were over 2 s.
At 740b4af it was 1 of 240, too few to say that this is worse. All five had etcd up, and no stall of the machine was recorded.

| seed | wait, s | the crawler is | what the record and logs show |
| --- | --: | --- | --- |
| 343, 347 | 22.3, 21.2 | a junior fellow loader, while another rack has a copy | The healthy node is fed by the holder and the crawler, at about 220 kB/s. Nobody judges the crawler or reads storage until its link recovers |
| 346 | 20.8 | the only holder, in another rack | Judged silent at 0.59 s and healthy at 0.64 s, and never again. It feeds the load at 120 kB/s until its link recovers |
| 333, 337 | 10.9, 10.6 | a fellow loader, and its rack's planner | The healthy node takes over the rack within 2.5 s, but nobody reads storage until 7 s. The last chunks wait until the crawler is cast out, at 9.8 and 10.5 s |

`crawl.py` now takes seniority from the council, a change by an implementer. It is as strict: in all 24 seeds, the agents
that it picked were the fleet's and the rack's planners by the logs. It now also requires the council to match the seats.

The new [`council.py`](../testing/checker/cases/council.py) loads 26 one-node domains, with etcd up and down. Seeds 353-358 passed it:

| fault | slowest load, s | most copies read from storage |
| --- | --: | --: |
| the first three councillors killed mid-load | 1.5 | 1.06 |
| the first frozen mid-load | 3.4 | 1.01 |
| the oldest 14 domains dead | 1.3 | 1.00 |
| all restarted with etcd down, and the first dead | 1.5 | 1.00 |
| all twenty killed mid-load (six loaders; copies are not limited) | 3.9 | 3.68 |

Its draft passed seed 352 and failed 351 by its own mistake. It asked whether the fault had come mid-load only after
reaping twenty agents, which took a second; the record shows the first dead 0.8 s before any load ended. It now asks as they stop.
A rollout that passes a waiting one has a new case too, and seed 359 passed every stretch of the extended checker.
Nothing here checks `pin`, `unpin` or `evict` on a hanging disk.

## After the last fixes (d3321e3)

The unchanged checker ran 24 seeds, once each and all at once: 333, 337 and 600-609 with every stretch, the council's
included, and 343, 346, 347 and 610-618 with only `crawl`. **23 passed, the five that had failed among them, and 601 failed.**
Every planted lie was caught. A seed does not fix the timing, and we did not trace whether those five races came up again.

| promise | what the record shows, through 1,009 faults and 10,867 loads |
| --- | --- |
| 1 and 2: right bytes, one version | 8,983 loads served; no wrong byte and no mix |
| 3: leases and caps | none of 8,604 leases broken; none of 10,231 samples over a cap |
| 4: loads finish | none stuck; every error had a cause |
| 5: once for each domain | in calm, 46,255 chunks took 46,256 reads: **one rack read one chunk twice** |
| a slow node holds up nobody | none of 480 healthy loads waited over 10 s; median 3.0 s, 90th percentile 5.3 s, most 8.2 s, 364 over 2 s |
| the interface and the documents | all 8,959 scripted expectations held; no agent died unasked |
| the council | at most 1.07 copies from storage while a councillor lived; the slowest load took 3.9 s |

**Seed 601** failed in `thrash`, much as seed 6 did. r0n1, which never loaded the version, read the chunk at 18.92 s.
r0n3 was served at 19.52 s and had evicted the version by 19.60 s. The planner logged "every copy was lost", and r0n0
read the chunk again at 19.99 s. Every other loader finished only after that. This fits promise 5's exception for a chunk
that everyone has dropped, but r0n0 had been loading throughout, so the read was avoidable. The seed counts as failed.

### The changed checks, reviewed by someone else

| change | evidence | verdict |
| --- | --- | --- |
| `council.py` asks "mid-load?" after the freeze, not after the reaping (27c7b7d) | The faults, their trigger and the limits are the draft's. In seed 351, 16 of 20 were dead and the rest frozen before any load was served | as strict on the system; it now proves only that the victims had *stopped* mid-load |
| `crawl.py` compares the council with the seats (27c7b7d) | the same limit, roles and draws, and one more expectation | stricter |
| a late refusal is judged by the room at the poll before it (a510f79) | Planted in the harness: refuse a `--no-wait` reader that has waited, when it could enter. Of 6,000 crowded seeds the old rule objects in 970, the new in 965. With no bug, none of 2,389 refusals needed the new clause | **slightly looser** |
| cfb0488 is reverted (2b33fe4) | the simulated agent may again admit a reader before it hears of another's death | stricter |

The new clause is meant for a kill that has not reached the ledger, but it excuses any room that has appeared since the
last poll, such as a released lease. The cache's new unit test covers a load that lets go during the wait.
The other changes add tests and a family of seeds, or follow the agent's new logbook. None alters a limit, seed or workload.
The clause has since been narrowed: it applies only while a killed reader's claim is still held.

### The narrowed clause (9f5f2e6), reviewed by someone else

Each refusal in crowded seeds 0 to 19,999 was judged by all three rules at once. The table counts the seeds that object.

| planted bug: a `--no-wait` reader is refused | before a510f79 | a510f79 | 9f5f2e6 |
| --- | --: | --: | --: |
| when it could enter, after any wait | 3,263 | 3,253 | 3,263 |
| when it could enter, after waiting for a load to let go | 59 | 46 | 59 |
| when it could enter or evict, after that wait | 59 | 5 | 59 |
| the same, only while another version is claimed | 28 | 1 | 28 |
| at the end of that wait, without looking again | 96 | 87 | 96 |
| when it need only wait for an eviction or demotion | 3,671 | 3,646 | 3,671 |
| when it could enter or evict, while another version loads | 2,320 | 2,313 | 2,320 |
| because the agent holds an ended load's claim 500 ms too long | 114 | 110 | 114 |
| the same, for 30 ms | 4 | 2 | 4 |
| after no wait for a load to let go, or one of 5 ms | 0 | 0 | 0 |
| no bug, in seeds 0 to 199,999 (81,596 refusals) | 3 | 0 | 0 |

**It is as strict for every planted bug**, refusal for refusal. The three that the old rule fails with no bug (84673, 91173, 191227) are
right refusals: the load in the way was killed, or failed, since the last poll, and the agent still held its claim. No rule sees the last planted row.

In principle it is still wider than it need be. Any claim that no load is fetching excuses the refusal, even one that was not in the way.
The exact rule would ask whether there is room with those claims counted as in use. Run beside the others, it gave the same figures as 9f5f2e6.

The sweep with no bug broke promise 4 in two seeds, 122983 and 183887. Both fail at 5c5b2e5 too, and neither was traced.

## Seed 601: the check was wrong

Promise 5 allows a second read of a chunk that every reachable node has dropped. The check allowed none.

In seed 601, r0n3's reader got the right bytes at 19.51 s, when storage had sent the chunk only once, so that read was
delivered and kept. r0n3 evicted the version from memory and disk by 19.56 s, for a waiting load, and the repeat came at 19.99 s.
Two nodes never fetched the version. The other seven were all served within 0.1 s of the repeat and none before it, though
storage had sent every other chunk by 19.37 s. So very likely none of them had it, and the promise was kept. That is an
inference: the record does not show the tiers, and under the new rule too it fails, for want of evidence.

The waste is real. A node may evict the only copy of a chunk that a rack-mate is waiting for, at the cost of one read and about
half a second. The promise does not forbid that.

| rule considered | verdict |
| --- | --- |
| excuse a repeat if anyone evicted the version between the reads | hides every needless read in `thrash`, where someone always has |
| believe the planner's "every copy was lost" | the system would judge itself |
| excuse it if no tier has the bytes at the repeat | hides a read that was thrown away, and a cancelled load that discards its chunks |
| also require a copy that was kept, and dropped for a reason, since the rack's last read | chosen; [the rule](../testing/checker/README.md#when-a-second-read-is-allowed) |

It applies only in `thrash` and the new scripted case. No existing workload, limit or draw changed, and the new case runs last.
Watching costs the checker 4 to 7 ms of CPU every 0.2 s of `thrash`. The only answers that it delays are to repeats, which used
to fail the seed; such a request counts as a read even if the agent hangs up first.

The build was again that of seed 601, and each seed ran once. **All 20 passed**, and each caught all 35 lies, 13 of them new.

| seeds | what ran | `thrash` stretches | repeats within a rack in them |
| --- | --- | --: | --- |
| 700, 701 | calm and the first scripted cases | 2 | none |
| 702-707 | the same, and `thrash` over and over for 270 s | 250 | one, excused |
| 708-719 | every stretch, with 60 s of storms | 24 | none; seed 717 repeated three chunks in another rack |

- **Seed 706 met seed 601's case, with the tiers in view.** r1n2 read a chunk at 303.78 s, served its readers, and dropped it at 303.95 s
  for a waiting load; its log agrees to within 5 ms. When r1n0 asked at 304.38 s, no other node had the chunk, or had been seen with it.
- **In every seed**, real agents read ten chunks again after the only copy was evicted or displaced, and all were excused.
- **In every seed**, an agent in another registry read what a rack-mate still held, in memory or only on disk, just after another
  rack-mate had evicted it. Judged as calm, both were caught.

One thing the old rule caught can now pass: in `thrash`, a node that drops the last copy needlessly while a load of another version waits there.
From outside that looks like an eviction. The stretches of cancelled loads and of a copy left on disk still excuse nothing.

## Three changed checks, reviewed by someone else

### The excused second read (cef9e5d): the old rule was wrong, and the new one was looser

Promise 5 allows the read that the old rule forbade. Three bugs were planted in real agents, and each record was judged by every rule.
The rule now also asks that the tier had no room, and judges memory and disk apart.

| planted bug | repeats | excused by cef9e5d | excused now | also caught by |
| --- | --- | --: | --: | --- |
| a load evicts every free version | 49, in a staged case with room for both | 47 | 0 | `victims` |
| an eviction takes the disk's copy too | 49, likewise | 47 | 0 | `left_on_disk` |
| a cancelled load discards its chunks | 8, in 12 `thrash` stretches | 6 | 6 | `lone_canceller` |

Those six were dropped from tiers that may have been full, so from outside they are evictions. In `thrash` itself the first two bugs caused
no repeat in 11 stretches each, so the old rule missed them there too. With no bug, the new test of room accepted all 1,703 drops sampled in
151 `thrash` stretches. Seeds 730-739 (calm, `tiers` and the drops) had no breach. Six of them first failed on the draft of a 36th lie, which
doubled a tier and so left no clear room; it now quadruples it, and their records pass.

### The flood rule (8a6f9d9): the model was wrong, and the exemption is too wide

A real planner was frozen three times, for 30 to 60 s, while ten agents loaded with etcd down. 804 abandoned calls queued up, each holding only
the 57-byte greeting, and once thawed it heard no control message at all. But a real caller goes on for a second after it hangs up (`FAREWELL`),
so a call given up just before it is accepted *is* heard, and answered. The exemption hides those too.

| planted bug, seeds that object of 300 roomy ones | before | 8a6f9d9 | exempt only if given up over 1 s ago |
| --- | --: | --: | --: |
| 200 answers to each knock | 118 | 118 | 118 |
| two knocks for each answer | 29 | 29 | 29 |
| every follower knocks and hangs up, 100 times a tick | 95 | **0** | 90 |
| the same, 30 times | 21 | **0** | 15 |

With the last column's rule and no bug, roomy seeds 33,000 to 34,999 pass, 33539 among them. e069010 adopted that rule.

### The fuzzer's harness (59e81b6): stricter, but its waiver covers a real hang

The calm fleet must still finish. All 238 `fleet` seeds and 132 `relay` seeds remain; two of `frames` gave way to others of their kinds.
Of five planted bugs the old harness caught four, and the new one all five.

The waived scene stops at 13 of 15 chunks, even after 1,000 simulated seconds, because its lenders answer probes and never deliver.
**Real agents do the same, which breaks promise 4.** A read from a directory has no timeout, so a lender whose mount hangs says "still reading"
for ever. With FIFOs for one idle agent's files, its healthy rack-mate finished none of six loads, at d3321e3 and at 7d798b3; two were watched
for 130 s, and the rest for 15. Two builds from before d3321e3 finished all six in 6.6 s. [a899c94 cures it](reading-storage.md#a-directory-that-hangs)
in the store, so the scene, which has no store, keeps its waiver.

## After this round's last fixes (27aa609)

The unchanged checker ran 24 seeds, once each and all at once: 601 and 800-810 with every stretch, and 811-822 with only
`crawl`. **All 24 passed**, and every planted lie was caught. Seed 601's repeat did not come up again, so its pass says nothing about that race.

| promise | what the record shows, through 956 faults and 11,752 loads |
| --- | --- |
| 1 and 2: right bytes, one version | 9,913 loads served; no wrong byte and no mix |
| 3: leases and caps | none of 9,460 leases broken; none of 10,094 samples over a cap |
| 4: loads finish | none stuck; every error had a cause |
| 5: once for each domain | in calm, 45,975 chunks took 46,215 reads; the 240 repeats are the staged ones, of chunks whose only copy had gone |
| a slow node holds up nobody | none of 480 healthy loads waited over 10 s; median 2.9 s, 90th percentile 4.4 s, most 7.3 s, 369 over 2 s |
| the interface and the documents | all 9,557 scripted expectations held; no agent died unasked |
| the council | at most 1.11 copies from storage while a councillor lived; the slowest load took 4.0 s |

### A store directory that hangs

The documents now promise that it is given up after 12 s. The new [`mounts.py`](../testing/checker/cases/mounts.py) puts FIFOs in place of one
node's files, and checks that the node really is stuck in one. Seeds 823-825 ran it alone and 826 with every other stretch, once each.
**All four passed.** On d3321e3 both roles fail, with the healthy node still waiting after 120 s.

| a load that takes 1 s | cases | wait, s |
| --- | --: | --- |
| beside a hung idle lender | 4 | 12.4 |
| the next version, beside it | 4 | 1.0 to 1.1 |
| beside a hung fellow loader | 4 | 12.3 |
| the next version, beside it in another rack | 1 | 1.1 |
| the same, in its rack | 3 | **6.1** |
| on that node alone, once the directory is back and its stuck calls have ended | 4 | 0.1 |
| the same, with those calls stuck for good | 4 | 22.4 to 30.0 |

So the promise holds, but such a node costs 11 s the first time, and **a hung fellow loader costs its rack-mate 5 s again on the next version**.
The hung node asks first and is the rack's planner; the healthy one reads the manifest from storage only after 5 s. The hung node itself
took 9.5 s. The draft held it too to 10 s, and passed; no document promises that, so now it need only finish.
A trial in which the manifests hung as well also passed. Only opening a file hangs here, and no real NFS mount was tried.

### The other new promises

Tried once by hand, and not in the checker: the 512th connection to the socket was answered at once, and the 513th after 30.0 s, when
509 idle ones were closed. A queued load and one between `ready` and `leased` outlived that. `status` listed every node of seven, and
`elections_total` appeared. **Nothing here checks** what prefetches do on a hanging disk, `secessions_total` or `verdicts_total`.

### The test of room (3b96c42), reviewed by someone else

**It is stricter than cef9e5d.** The old rule asked for a reason for each node's last drop. That drop is still among those judged, with the
same time limits, and the new rule only adds conditions. The lookout now also watches older files, which can only show more copies.
Both rules judged the 480 staged repeats of the 24 seeds alike. With those copies' times, tiers, nodes and sizes altered at random 48,000
times, only the old rule excused 223, and only the new one none. The 35 older lies remain, one with a field added.

"No room" is still generous: it counts files that went up to 0.25 s earlier, and 256 KiB more. The checker's README now says so.

## After reusing the directory's threads (1206294)

The unchanged checker ran 24 seeds, once each and all at once: 830-841 with every stretch, and 842-853 with only `crawl`.
**23 passed, and seed 834 failed with one breach.** It was not run again. Every planted lie was caught.

| promise | what the record shows, through 984 faults and 11,738 loads |
| --- | --- |
| 1 and 2: right bytes, one version | 9,824 loads served; no wrong byte and no mix |
| 3: leases and caps | none of 9,429 leases broken; none of 10,465 samples over a cap |
| 4: loads finish | none stuck; every error had a cause |
| 5: once for each domain | in calm, 45,468 chunks took 45,708 reads; the 240 repeats are the staged ones |
| a slow node holds up nobody | none of 480 healthy loads waited over 10 s; median 3.0 s, 90th percentile 4.4 s, most 7.5 s, 382 over 2 s |
| the interface and the documents | **one of 9,826 scripted expectations failed**; no agent died unasked |
| the council | at most 1.06 copies from storage while a councillor lived, and 3.65 with none; the slowest load took 3.6 s |
| a store directory that hangs | as before in all 24 cases: 12.3 to 12.4 s beside it, then 1.0 to 6.1 s; back within 30.1 s |

The checker's table still covers the five promises, and no promise has changed since 27aa609. Two lesser clauses of the README have no
check of their own: that a node keeps no copy of what it reads for another, and the figure of 15%.

### Seed 834: etcd had no leader

Seven seconds after one of three etcd members was killed, `prefetch` exited with 1 in 2.3 s, and no node staged the version.
The other 47 such rollouts worked. The checker wakes member 2 from 8 s of freezing and kills member 0 in the same instant. Here member 0
was the leader, and member 2 had not caught up (index 24 against 31). It stood for election eight times, in terms 4 to 11. Member 1
refused each time and never stood itself, so **etcd had no leader from the kill to the end of the case, 11 s later**. All three agents
logged "etcdserver: no leader". The record does not keep what `prefetch` printed.

So no rollout could have been stored at that moment, and the case overlapped two faults where it means to test one. It uses an HTTP
store, not a directory. But `prefetch` gave up with 57 of its 60 s left, and one that waited for etcd might have succeeded.
**The failure stands:** neither the system nor the check has been changed for it.

## After waiting out elections (5b8a047)

The system was changed for seed 834, and the checker was not. It ran 24 seeds, once each and all at once: 834 and 860-870 with every
stretch, and 871-882 with only `crawl`. **All 24 passed, with no breach**, through 1,043 faults and 11,597 loads, of which 9,723 were served.
All 9,787 scripted expectations held, among them the 48 rollouts with an etcd member frozen or killed. Every planted lie was caught.
Beside a crawler, 480 healthy loads waited 2.9 s at the median, 4.5 s at the 90th percentile and 7.1 s at most.

Seed 834 did not meet a long election this time, so its pass says nothing of the fix. That was tried by hand, on three agents and three
etcd members, by cutting the members off from each other or by killing two, and undoing it 15 s after the leader was lost.

| while etcd has no leader | 1206294, two runs | 5b8a047, three runs |
| --- | --- | --- |
| `prefetch` | exit 1 after 2 to 3 s; nothing staged | exit 0 after 17 to 19 s; staged on all three |
| `prefetch --cancel` | exit 1 after 2 to 3 s | exit 0 after 16 to 17 s |
| a cold load on every node, 1.1 to 1.2 s in calm | 1.1 s | 1.1 to 1.2 s; right bytes |
| `status`, 0.01 s in calm | 2.0 to 3.5 s | **5.0 s** |

So **`status` does not wait for the election, but it is slower than before**. It still warns that it may show only part of the fleet, but
now says "the registry does not answer" where it said "no leader".

A first draft of the case asked for `status` node by node before healing, which stretched the outage to 34 s; one more run meant to last 45 s.
In the three runs with members cut off, both requests failed after 32.1 s with "no leader", as documented, and nothing was staged in the
10 s after etcd came back. In the one with two members killed they held on, and succeeded after 40 and 42 s: "about 30 s" is not a strict limit.
**The checker has no case of its own for an etcd with no leader.**

## What the promises assume (26a19de)

A second checker listed the promises from the design and the documents, before opening this rig and without reading the
implementation. That gave [nine new stretches](../testing/checker/README.md#one-seed). Each row below is all 18 stretches on seeds 1010-1013,
once each, by `check BINARY --seeds 1010-1013 --apart`. **The last run is not clean.**

| build | load average, on 32 cores | faults | loads | stretches that failed, of 72 |
| --- | --- | --: | --: | --: |
| the new handling of slow links, before it was merged | 45 to 200 | 825 | 13,341 | 17 |
| 4a4063e | 130 to 270 | 737 | 12,986 | 16 |
| 26a19de | 8 | 897 | 13,565 | **6** |

No reader in any of them saw a wrong byte or a mix, and no lease was broken. At 26a19de, 11,032 loads were served, none was stuck, no cap
was exceeded, all 9,310 scripted expectations held, and every planted lie was caught. These breaches remain:

- **Promise 5, on a busy link** (`uneven`, seed 1010, and seed 1013 at 4a4063e). Another TCP flow fills a one-second queue on the only holder's link.
  The holder is judged "all but stopped" within 1.5 s, and 129 reads are repeated within a rack. Links at a half, a quarter and a tenth held in all four seeds.
  Before the rebuild, 4 of 12 such cases failed on one seed.
- **A crawling node holds up a healthy one** (`crawl`, every seed). 13 of 80 loads took over 10 s, the median 5.4 s and the worst 22.4 s,
  which is until the link recovered. It was 4 of 60 just before the rebuild, on a busy machine, and none of 480 at 5b8a047.
- **A load failed on an old error** (`tempest`, seed 1013). It was asked for 2.8 s after a short file in storage had been mended.
  It joined an early load on its node, and both failed with an error that was 5.9 s old.

The earlier runs found these too. None came up at 26a19de, but a seed does not fix the timing:

| breach | since |
| --- | --- |
| Half the nodes lacked one file and half another, and every load failed. Denied nodes failed while a sound one was still loading. | fixed by 43e072a and 3fec447 |
| With storage hung for some nodes, loads stopped at 97 to 99% for over a minute, beside whole copies, and once on the sound node too. | not seen in seven runs of `mirrors` from 3fec447 on |
| `--early` waited for all the weights if another file sorted after them. A state file was readable by all. | fixed |
| An agent with no descriptors could not remove a version, and went 1 MB over its cap. | seen once; [a likely cause](tiers-and-leases.md#a-cap-passed-for-want-of-descriptors) is fixed |
| The next version beside a hung store directory took 19 to 28 s. | seen three times, on a crowded machine; [a likely cause](reading-storage.md#a-lender-checks-its-store-first) is fixed for idle nodes |
| Six calm stretches had repeated reads while the machine stalled for 0.4 to 17 s, and a fleet with a frozen planner read 4.1 copies. | seen only on a crowded machine |
| Before the rebuild, one flipped bit from a peer held a load for 67 s, and 1.58 copies entered a site. | each seen once |

Four failures were the new stretches' own, and were corrected between the runs. **Nobody else has reviewed these corrections.** A frozen early reader
took a made-up signal for SIGTERM. An early reader that was stopped before it could report was not judged as stopped. The limit on descriptors could
strike before the agent's program had loaded. And one way in which Rust aborts for want of memory was counted as a panic.

## Far links, short stalls and an upgrade

A third checker, again without reading the implementation, added [three stretches](../testing/checker/README.md#one-seed) for promise 5's new
list of failures and for upgrading: `delays`, `stalls` and `upgrade`. No existing limit or excuse was changed. **The last run is not clean.**

| build | what ran, once each | faults | loads | stretches that failed |
| --- | --- | --: | --: | --- |
| 97330a5, before the patient rules | all 22 stretches on seed 2003 | 216 | 4,907 | 3 of 22 |
| "Let one standby at a time take what is spare", before it was rebased as 5aadb5f | all 22 on seed 2010; `crawl`, `uneven`, `delays` and `stalls` on 1010 | 235 | 4,895 | **6 of 26** |

The second had 16 clusters at a time on 16 shared cores, at a load average of 17 to 43; the longest stall that the rig saw was 0.3 s.
It lacks f80b3ab and 1512181. No reader saw a wrong byte or a mix, no lease or cap was broken, and every planted lie was caught.
`uneven` passed on both seeds, and `combinations` and `upgrade` on their one.

| cases with a repeated read | before (seeds 2001-2003) | after |
| --- | --: | --: |
| `delays` | 17 of 18, with up to 740 reads | 1 of 12 |
| `stalls` | 9 of 27 | 1 of 18 |

These breaches were found. `check BINARY --apart --only STRETCH --seeds SEED` draws the same cases, though not the same timing.

- **Promise 5, on far links** (`delays`, 1010). With all nodes 1.2 s away, a rack of one logged that "the planner's peers cannot be reached",
  and read 6 chunks again.
- **Promise 5, beside competing flows** (`stalls`, 1010). A rack read 133 chunks twice, while two nodes of other racks were flooded and 0.8 s away.
- **A load took over 120 s** (`delays`, 2010). All nodes moved 1.8 s away in the middle of it. One was at 96% when its time ran out, and five others took 66 to 107 s.
- **A site that was cut off read 3.6 copies** (`sites`, 2010), where 1.5 are allowed. It read 1.0 before, on another seed.
- **A crawling node holds up a healthy one** (`crawl`, both seeds). 8 of 40 loads took over 10 s, the median 4.7 s and the worst 33.5 s. It was 4 of 20 before.

The judge is stricter than promise 5 in one way: it excuses no repeat in a calm stretch, even if the machine stalled for a second, or a flooded
link kept a node silent for 5 s. It cannot see such a silence, so the second breach may have had one. `crawl`'s 10 s were set when a bad node was to cost 1 s.

Two mistakes were the new stretches' own, and were corrected before these runs; nobody else has reviewed that. The delay line's bridge answered ARP for storage, so
that traffic was delayed only one way; the line's own check caught it. And competing flows ran for all of a load's 120 s, in which it crept on at a sixtieth
of its link and was called stuck. They now end after 30 s. The draft of that case is in the 9 of 27 for two seeds.

### The same checker again, at 9312374

That commit clears a node of a jam when one peer answers promptly. All 22 stretches ran on seeds 1010 and 2010, at a load average of up to 70.
**40 of 44 passed.** `sites` and `stalls` now did, though one more run of `stalls` 1010 repeated two reads. Nobody saw a wrong byte, a mix or a broken lease.

- `crawl` failed on both seeds: 7 of 40 loads took over 10 s, and the worst 23 s.
- `delays` failed on both, with no repeated read but with loads of over 120 s, in 3 of its 12 cases. One that we followed took 141 s. When every link is suddenly over
  a second long, each node takes the delay for its own queue and stands aside from planning, so elections never settle. From one node, the two look the same.

The delay line crashed once before that, by writing to a device that was not yet up. It now brings its devices up first. One later change to behaviour, which bounds
the roll call of a jammed node, has been through the simulator and not through the checker.

## After the planners' and peers' last fixes (3409d9d)

A fourth checker, who did not read the implementation, ran the unchanged checker: all 22 stretches, once each, with `--apart --jobs 22`.
**64 of 66 passed. `crawl` failed on two seeds of three.**

| build | seeds | faults | loads | served | stretches that failed |
| --- | --- | --: | --: | --: | --- |
| b61206e | 1010 | 245 | 4,260 | 3,520 | 1 of 22 |
| 3409d9d | 5010 and 6010, both new | 478 | 6,853 | 5,628 | 1 of 44 |

None of the five promises was broken. At 3409d9d that covers 5,696 leases, 12,997 samples of caps and 5,659 scripted expectations.
No agent died unasked, and every planted lie was caught.

- **A crawling node still holds up a healthy one.** Four of 60 loads that need 1 s took over 10 s: 10.1 and 18.5 s on seed 1010, and 10.7 and 14.7 s on 5010.
  The median was 5.4 and 5.5 s in the two rounds. The machine did not stall in those stretches, so these breaches are the system's.
- `delays` now passes, but slowly. Its slowest loads took 91, 46 and 96 s on the three seeds, where 120 are allowed.
- Beside a hung store directory, a load took 1.0 to 2.4 s. The check still allows 22 s, and then 10, so it does not hold the system to the new "second or two".
- **`upgrade` was weaker than before.** `scripts/test-upgrade`, with no argument, has been unable to make its rehearsal since 4054575 changed a line that it edits.
  So the next build differed only in its protocol number, and lacked the extra frame. In the first round it was built from 48a47b7.

The five promises are worded as before. These newer claims of the documents have **no check here**: a peer's allowances; a user's 128 unknown
versions; `ls`, `pin` and `evict` with `--fleet`; `run --early` staying for a daemon; deleted marks, and a file that the agent may not mend;
that a large `--with` set fits or not whatever is cached; and that a node without storage is not sent for the manifest again and again.
