# Sweeps of fresh seeds, up to 0.2.0

Two sweeps played fresh seeds: 100,000 of `lopsided` each, and about 8,600 of every other family. Those that broke promise 4 were played on.
All ended, but for one that was stopped by a breach of promise 5 after 28 minutes on a link of 12 kB/s (`uneven` 21000172).

| rule that was broken | 195,500 seeds at 58ed6a6 | 194,000 others at 769624b |
| --- | --: | --: |
| promise 5: a chunk was read twice | 6 | 4 |
| promise 4: a minute without a chunk | 13 | 10 |
| wasted work: reads of what peers held, or second crossings | 13 | 8 |
| not idle 20 s after the last load | 6 | 3 |

A late draft of 272aaa0 played 117,100 of the second set again: 16 failed, where 15 had. At bc447ca, 170,873 more, about evenly of all families, broke promise 5 in 7 and promise 4 in 15, and wasted work in 12. None of those was played on, and only the first seven were traced:

| seeds | cause |
| --- | --- |
| `tenth` 23002523 | A join came late on an old line ([R14](bugs/R14-late-join.md), fixed). |
| `tenth` 23009862 and 23013724, `uneven` 23007556 | A busy link looked stalled ([R1](bugs/R1-false-fall.md)). |
| `tenth` 23009522 | A planner's late pings condemned a slow lender (R1). |
| `uneven` 23011651 | A very slow node blamed its mates ([R1e](bugs/R1e-slow-node-blames-its-mates.md)). |
| `uneven` 23000584 | A planner on a link of 12.5 kB/s could not hear its followers ([R7](bugs/R7-silence-by-line.md)). |

The latest sweeps were weighted towards the families that are quick to play, so their rates do not compare with those above. At da872ac, whose `chain` is the final one, there were about 63,000 seeds each of `churn`, `held` and `lopsided`,
24,000 to 32,000 of `crowded`, `relayed` and `tenth`, and 4,000 of each other family. None that failed was traced or played on.

| rule that was broken | 283,113 seeds at 132e76c | 292,689 others at da872ac |
| --- | --: | --: |
| promise 5 | 6 | 4: `tenth` 29004959, 29018471, 29019520 and 29021804 |
| promise 4 | 22 | 14, such as `lopsided` 28001501 and `roomy` 28001619 |
| wasted work | 9 | 11, nine of them in `held` |
| not idle | 2 | 5 |

To see one:
`cargo run --release -p chainload-sim -- replay 20007653 --family tenth`.

- **Promise 5 still breaks where a link drops to a tenth, is over a second away and jittery, or queues our own chunks for seconds.** A node is then written off (the fleet of `uneven` 1050739, with most other orders of messages: [R7](bugs/R7-silence-by-line.md)),
  or taken to have fallen (`tenth` 20007653, [R1](bugs/R1-false-fall.md)).
  The promise also yields to promise 4 after [4 minutes without a chunk](bugs/P1a-backstop-reads-again.md).
- **A load can go a minute without a chunk,** on very slow shared links (`crowded` 1033535) or beside a planner that keeps pausing (`lopsided` 8159124).
  The simulator counts that as a breach of promise 4 ([P12](bugs/P12-a-minute-without-a-chunk.md)).
- **Without etcd, agents that disagree on who is senior can hold a load up for five minutes** (`crowded` 21007013, [R10c](bugs/R10c-old-list-of-seats.md)).
- **Work can be wasted.** Several domains may each read what lies behind an uplink that has slowed down (the fleet of `tenth` 20000745, with some other orders of messages), and far fleets may read what peers hold (`delayed` 20003667).
  See [R9](bugs/R9-wasted-work.md), and [R9b](bugs/R9b-slow-to-go-idle.md) for agents that are slow to go idle.
- **A link that collapses can hold up a healthy node.** On real links that usually costs 2 to 8 s, and now and then 11 to 16, or over 20 if its agent has only just started. A loader that collapsed just after it began has twice held up one in another rack for longer: 21 and 30 s. In the simulator 16 of 648 cases pass 10 s, and one takes 52:
  see [P5](bugs/P5-collapsed-holder.md) and [P6](bugs/P6-collapsed-loader.md).
- **A link that has been slow ever since its agent started is waited for** by its own domain, unless a chunk takes over 4 minutes. Promise 5 demands that
  of one that was always slow, and one that collapsed before a restart looks the same ([P5](bugs/P5-collapsed-holder.md)).
- **A slow reader of storage is waited for** by every domain, for the chunks that it has begun, and for all of them if it has the only permit to read ([P23](bugs/P23-slow-reader-of-storage.md)).
- **Without etcd, storage can be read many times:** by each domain that reaches no councillor, and each agent that remembers no peers ([P7b](bugs/P7b-no-councillor-in-reach.md)).
