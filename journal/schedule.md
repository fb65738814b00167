# How is storage shared among versions, and who reads it?

**Decision.** One schedule deals the fleet's readers to all versions (`crates/schedule`). Any idle agent may read for any load, by a grant from its own domain's planner.
A fast reader asks for neighbouring chunks in one request. Elections are still held for each version, and the canvass stays.

## The problem

Storage idled while a rare model ended, one replica read with only its own rack, and small models waited behind a large one.
Seconds are of real agents on kernel-shaped links at 1/20,000, on 32 cores that others had loaded to between 10 and 230. Each is one run, of one seed, and "after" is of several builds on the way to this one.

| real agents | limit | before | after |
| --- | --: | --: | --: |
| 182 servers and three models, together: until they serve | 27.5 | 27.0 | 25.9 |
| the same over 40 s | 27.5 | 33.5 | 26.9 |
| the same with faults | 31 | 34.0 | 29.8 |
| a rare model beside two popular ones | 18.4 | 26.6 | 16.6; 17.4 |
| six small models beside a large one: the median | 6.8 | 8.2 | 5.7; 6.3 |
| one replica in one rack | 9.8 | 31.5 | 7.4 |
| a third of the servers dark, and etcd | 20.8 | 21.0 | 18.1 |
| twenty models on 100 Gb/s links: the slowest, and the median | 57.5, 32 | 55.5, 30.3; 57.0, 31.8 | **59.6, 35.1** |
| 128 adapters beside a model: the median | 3 | 0.8 | **3.05** |

The gain over 40 s is that of [the mended chains](receivers.md): with the schedule alone it was 36.5 s. Earlier builds served together in 26.3 and 28.0 s, and with faults in 31.6 and 28.5.
**Adapters are slower,** since they now keep to the budget of readers ([P7e](bugs/P7e-a-reader-for-each-version.md)): about 36 read at once, where all did. With 24 at once their median was 3.2 and 3.7 s.

**Where the seconds went.** Storage's log of 182 servers and three models, with a floor of 23 s, showed 0.4 s before the first read, and full storage for 17 s.
It then all but stopped for 1.7 s while the large model's readers ran out and the rare one's had not begun, and tapered for 1.2 s at the end.
With arrivals over 40 s, the rare model had one reader for 11 s and then only 12. With dark servers, half of the readers went to racks that could grant nothing for 5 s.

## The order

A fluid model compares orders: `cargo test -p chainload-schedule --test fluid -- --nocapture`. Each cell is the median wait and the slowest, in seconds.

| fluid | square of the servers (0.3.0) | servers for each byte | in proportion to bytes left | the schedule |
| --- | --- | --- | --- | --- |
| the target | 18.6, 23.1 | 18.6, 23.1 | 20.6, 23.1 | 18.6, 23.1 |
| the same, if nobody lends | 18.6, **40.7** | 18.6, **40.7** | 20.6, 32.8 | 20.4, 33.7 |
| the same, at 24 GB/s a server | 26.7, **33.0** | 29.8, **35.6** | 26.7, 26.7 | 29.6, 29.6 |
| the region | **28.4**, 53.0 | 16.0, 53.3 | **53.0**, 53.0 | 15.6, 53.2 |
| a more popular model comes 10 s later | 17.8, **31.1** | 15.5, **31.1** | 21.0, **31.0** | 21.1, 21.1 |
| three models on 100 Gb/s links | 16.0, 16.0 | 29.4, **40.8** | 16.0, 16.0 | 17.7, 18.2 |

So each simple order loses somewhere, and the schedule is within 15% of the best slowest wait everywhere. It has four parts.

- **A floor for each version:** the most that was ever left to read during its life. Time is counted in bytes read, so nobody need know storage's rate.
- **Smith's rule** orders by servers for each byte, as far as those floors allow.
- **A reservation** for a version that could not fill storage when its turn comes.
- **A width,** found from what the leader gets from each reader beside the others. It costs the 2 s above on slow links, while it is being found.

These are simulated with the real state machines, by `cargo run --release --example storage`: the slowest and the median, as means of three or four seeds.

| simulated | before | the schedule alone | with lenders anywhere |
| --- | --- | --- | --- |
| a rare model (floor 16) | 21.7, 13.3 | 20.7, 13.7 | 16.6, 13.1 |
| small models (17.5 and 4.5) | 18.3, 6.8 | 18.1, 6.2 | 18.2, 5.8 |
| one replica (6) | 30.8 | 30.8 | 6.9 |
| twenty models on 100 Gb/s (52.3) | 55.0, 31.8 | not run | 55.3, 32.9 |
| a region of 240 servers (53), on an earlier build | 56.3, 28.9 | 54.5, 16.6 | not run |

### What lost

| attempt | what happened |
| --- | --- |
| A floor worked out afresh at each review | It drifted up with every reader that a latecomer had: 58 s for 50 in the fluid. |
| Reserving a steady share for whoever would be late | Later deadlines took from earlier ones: 36 s for 30. Smith's rule replaced it. |
| Reserving by the readers that a version has now | Fifteen lone servers took two or three readers each, and the median of twenty models went from 32 s to 42. Those ahead will be idle by then, and now count. |
| Turns of 4 s beyond eight versions, so that the leaders get more | It gained in the simulator, but on real links twenty models took 68 s for 52. A head that resumed after a rest asked for 30 chunks at once, probably having taken a late first byte for a flooded link. Versions now take turns only if they outnumber the readers. |
| Plain servers for each byte | Half-read small models passed one that eleven servers wanted, whose links need 25 s: a median of 36 s. With the servers to the power of 1.5 it is 30. |
| Measuring the width against the share that was given | Each change of share looked like a full link, and the region's median stayed at 24 s. It goes by readers that hold grants, with a lag, and must last a second. |
| Waits that count from each version's very first ask | The rare model's manifest came a second sooner, so it went first, and the large one's ring drained after the floor: 28.0 s. Those within 2 s are now alike. |
| For twenty models on real links, not offering a lender that reads for another version | 56.8 and 58.5 s, with medians of 34.4 and 31.8. With a width of a third from the start too: 59.9 and 62.4, with 29.5 and 29.3. |
| There, recruiting no other domains | 61.2 and 67.8 s. |
| Reserving readers for the last version, as if each of its servers could keep only four busy | Simulated, the large model's servers waited 23.9 s for 21, and the slowest gained nothing. |
| Leaving a version that is ending half of its readers, and not two thirds | Simulated, the target was level, and the median beside small models went from 6.1 s to 6.5. |
| Putting off a change of permits, also when they shrink | The first version to ask kept nine readers for 4 s on a share of one. |

## Lenders anywhere

A read for another domain counts against the lender's, so promise 5 had allowed it only once storage was failing. The fleet's planner then kept track of who might be lending what.

| option | why |
| --- | --- |
| Extend that account to healthy fleets | The fleet's planner does not know what a domain has read, so two borrowers could make one rack read a chunk twice. |
| Only a domain's planner lends, from its own account | Safe, but eight racks then have eleven readers. |
| **The lender asks its planner for each chunk** | One round trip within the rack. The domain's account is the only gate, and the fleet's is deleted. |

**What it costs.** A rack cannot read for itself what it has lent, so if the borrower is slow, a later load there waits for those chunks.
When the fleet's planner lent to a crawling node from its first chunk, a load of 96 chunks took 18 s against a limit of 10.
So other domains are recruited only for a load that has lasted half a second, and has 2 s and 128 chunks to go. Larger versions still run that risk.

Heads now also go only to racks whose roll call is complete, while there are any. One with a dark member can grant nothing for 5 s.

## Runs

At 40 GB/s, single chunks are 9,500 requests a second. A head now asks for a seventieth of a second's work at once, up to eight chunks, so a slow one still takes them singly.
In the simulator at true rates, 160 GB took 7,353 requests from a prompt store and 9,748 from a bucket, for 38,147 chunks: 1,840 and 2,440 a second.

The depth of reads is timed by each run's first chunk alone. Two other ways were rejected on paper: timing whole runs starts the depth afresh whenever their length changes,
and timing each chunk from its predecessor lets quick followers make every first byte look like a straggler.
An open-ended request that later chunks join would read bytes that may yet be stolen, against promise 5.

## What is left

- **Lenders read one chunk a request,** and a head borrows at most 64 at once. A version that few servers want can thus pass 3,000 requests a second, and from a bucket each head borrows under 2 GB/s.
- **Twenty models on 100 Gb/s links end about 3 s later than they did, and so does their median.** The last few have one server each, whose links leave storage half idle.
  Reserving readers for such a server did not help, and is what costs the median. That rule has since been taken out:
  without it three runs took 57.7, 58.7 and 59.7 s, with medians of 31.1 to 31.3, and the simulator's seeds with several versions passed.
  At 0f99d189, on a machine loaded to 40, two runs took 60.8 and 60.0 s, with medians of 31.7 and 31.3. The adapters' median was then 3.15 and 2.24 s.
- **Nodes that prefetch count as servers.** Beside 40 of them, eight real servers loaded another version in 10 s for 3.2. The chains do not know which loads are prefetches.
- **One election for the fleet.** Versions that have different planners have different schedules. Only the cap on the rate is then divided, by the share of domains in reach.
- **The canvass** still serves loads that their storage refuses.
- **Blank agents whose registry is over 30 s late** still each read a copy ([P7b](bugs/P7b-no-councillor-in-reach.md)).
- **A slow reader with the only permit keeps it** ([P23](bugs/P23-slow-reader-of-storage.md)).
