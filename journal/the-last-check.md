# The last check of 0.3.0

By a separate review. The list of promises stopped at 0.2.0 and at following a tag, and the checker recorded none of packs, differences,
`gc`, labels, shares, ranges, spoilt readers, `history` or encryption. Promises 65 to 79 are new, and so are ten stretches.

## How to judge without a clock

The older stretches script a case and expect one answer, which does not work in a storm: a command that failed may still have acted.
So each version, tag or line of rollouts gets one operator, whose commands come one by one. A later look must then agree with the last command
that was confirmed, or with one tried since. That one function judges pins, evictions, rollouts and tags. Two operators on one tag would need a search, and were left to the store's own tests.

Two things do depend on time. A load does without a pack whose index is late, so the rule asks only that some load saves. And the tap on the bridge must hear agents
that do not encrypt, or its silence about the others would prove nothing. Every rule has lies that it must catch, in every run.

## What it found

All runs shared a machine of 32 cores with a load of 40 to 200. There were about 130 trials of the features, of 10 to 150 s, and two seeds of nearly all the older stretches. `upgrade` was not run.

| finding | whose | what became of it |
| --- | --- | --- |
| A healthy node got a chunk every 3 s, for over two minutes (`wiretap`, seed 5120). | Ours | Mended. Its mate had lost storage just as it began to load a version again. Its reads all waited for the version's record, and each then repeated the failed lookup in turn, keeping its chunk meanwhile. They now fail together. The test makes 64 lookups without the mend. |
| Any local user could read the list of pins and the record of loads (`neighbours`). | Ours | Mended: they are made with mode 600. |
| A load that began just after its source was mended still failed with 65 (`early`, seed 5144). | Ours | A read that the last load had left in flight was held against it. Such a read now only fails, and is made again; no test forces that race. The case also waits until that load has ended, since a reader who joins a load shares its fate. |
| A node that storage refused took over 120 s, beside two idle mates that could lend (`copies`, seed 5123). | Ours | **Open.** Its rack had read the version and evicted it. The mates read 42 chunks again in 3 s. The other 45 were left to another rack's only live node, on 1 Mbit/s, for 65 s. Why they were not stolen was not traced. It looks like [P23](bugs/P23-slow-reader-of-storage.md). |
| 1.64 copies entered a site, against 1.5 (`sites`, seed 5103). | Not traced | Four other seeds held. It looks like [R9](bugs/R9-wasted-work.md). |
| A debug build's load crawled at 25 kB/s beside a user who floods the socket (`neighbours`). | Not traced | Release builds held on two seeds. |
| A storm died when it drew bad memory for a version that had just had readers. | The rig's | It had not learnt that files are immutable. |
| Chunks were read twice after the rig, which is also the store, had stalled for 1.8 s. | The judge's | Promise 5 calls that a failure, so it now ends a calm. Two new lies show that a shorter or later stall excuses nothing. |
| An eviction was dated before the read that it followed. | The rig's | A thread had stalled between reading two clocks. |
| `ls` counted a chunk too many on a rotten disk, and `publish` exited with 2 for a folder that `gc` had taken. | The new rules' | The agent verifies such a chunk before any use, and dropped it. The rules allow both. |

## In the test suite

Run in a row, the stage took six minutes at a load of 100. As separate trials it takes two and a half. `early` and `combinations` use only their own agents, so they no longer wait for the calms.

The storms of `copies`, `ranges` and `wiretap` have faults that never heal, and two of about sixty broke promise 4, as above. One of those causes is open, so the suite runs only their scripted cases.
The full check runs them unchanged. `early` still needs a reader to start within 3 s; the slowest of twenty took 0.7 s.

## The flood

An outside check once saw 4 MB take 59.4 s beside a flood into the rack, against 53.3. It is [P13](bugs/P13-flooded-link.md), and not only on a first load.
Storage's log showed no read begun for twelve seconds, and then about one a second. Traces of 24 such trials, which took 10 to 36 s, show why.

To learn whether a delay is its own queue, a head rests until nothing is in flight, for at most 8 s. In a flood one read often sits in TCP's backoff for longer.
The rest then shows nothing, the measured speed has fallen tenfold meanwhile, and the head keeps two reads in flight until a later rest succeeds.

[A patch](the-last-check-rest.patch) ends a rest with one more read once no byte has come for 1.2 s, since a link that holds our queue keeps delivering.

| 48 trials each, side by side | mean | the five slowest |
| --- | --: | --- |
| without it | 21.7 s | 32.2, 32.5, 33.7, 36.2, 42.4 |
| with it | 19.9 s | 26.5, 29.5, 30.8, 31.0, 33.4 |

Neither broke the promise, and so small a gain may be chance. It was not taken: a fallen link that loses packets is silent too, and to mistake that for a flood
would put off the test for a collapse. That needs hundreds of collapses on a quiet machine to rule out.

## Three fresh seeds on the release

Seeds 6101 to 6103 ran once each, on a release build of 0546728b, after which the binary's sources did not change. Our checker and an outside one ran side by side, at a load of about 70.
No reader got a wrong byte, and nothing confirmed was lost. **Six trials broke a promise of time,** and one a promise of traffic.

| check | trials | what broke |
| --- | --- | --- |
| ours, but for `upgrade` | 100 of 102 held | A node waited 10.9 s beside a crawling senior. 1.8 copies entered a site, against 1.5. Neither was traced. |
| outside, promise 6 | 454 of 456 held | In a rack of two, a collapse held the mate for 10.3 and 12.2 s, against 10. |
| outside, promise 11 | 3 of 6 held | In a rack of 16, one node that read storage at 50 kB/s held the rest for 10.2, 14.8 and 18.6 s. |
| outside, promise 5 | none broke | Two repeated reads were inconclusive, since storage had had a silent connection. |

The same sources passed all 22 tests on a real kubelet. The quickstart served its model after 194 s, and the wheel and the git URL both worked.

**Promise 11 is worse than in 0.2.0.** Side by side on twelve more seeds, it broke in 6 of 24 trials, and with 0.2.0 in none.
Traces show why. A head's reads share its link with the chain, so they took 70 to 600 ms and landed out of order, as a bucket's do. [The depth](buckets.md) then opened to between 4 and 12 reads,
where 0.2.0 keeps three. A fleet of one domain may not read those again, and waits 2.6 s for each.

| idea | result |
| --- | --- |
| [Open the depth only for more jitter than a window's slack](depth-beyond-the-slack.patch) | Our guess before the traces, and wrong: 3 of 24 broke with it, and 3 of 24 without. It also fails the depth's own test. |
| Do not deepen while the link runs at its peak | Not built. A new agent's link is always at its peak, so a first load from a bucket would never open. |
| Hold a head's depth to its share of the link | Not built. By arithmetic that still leaves four reads, and the limit allows three. |

A mend needs evidence that the queue is on our own link. So it stays open, as [P23](bugs/P23-slow-reader-of-storage.md).
