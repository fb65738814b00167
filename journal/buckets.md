# Reading a bucket: the depth, and hedges

**The problem.** An outside check gave four agents in three racks a store whose first byte takes 25 to 200 ms. A load with a floor of 20 s took 71 to 75 s,
and 78 to 80 s if one read in a hundred took 5 to 30 s. A head's window allowed for the quickest read ever, plus 30 ms, so it settled at four chunks.
Late reads then filled it, and nobody else might make them. The simulator could not show this, since its storage answered in order, mostly in 2 ms.

It now has `Fleet::bucket`, and a family of that name. A fleet with no bucket draws no more random numbers than before.

## The depth

`member/head/depth.rs` keeps in flight the speed, times the store's own delay, times 1.5; and times 4 until reads first queue. The delay is the least mean of a round of reads.
A read that much later ones have passed takes no room. The old window stays beneath it, since the rules that prove a link's fall go by that.

| tried | what happened |
| --- | --- |
| The mean of recent reads, or a least mean that expires (by reasoning only) | Heads that share the store's limit take each other's queue for delay, and deepen it without end. |
| Rounds of the reads that *land* one after another | While the depth opens those are the quick ones. The delay stayed too low, and 100 GB took 12.7 s for 8.6. Rounds now go by the order asked. |
| A first round of 16 reads | It measured its own queue: 140 ms of it stood behind a store of 50 ms. It now has six. |
| The speed by Little's law, as bytes in flight over time taken | A quick read jumps the queue, so the opening overshot to 2.2 s of queue. Counting what landed meanwhile gives under 0.5 s, and costs 100 GB 0.2 s. |
| Measuring afresh when a round's mean depth is low | A head that stops and starts has such rounds, and its delay crept up. The round's greatest depth counts now, and its reads must be slower too. |
| Using the rule for every store | On a link that one read fills, a third read was stranded when the link fell, and a mate waited 11.2 s against a limit of 10. Reads must now overtake each other, or overlap and take 100 ms. |

The property test's limits were settled along with the rule, and two were loosened on the way. The standing queue may reach twice the store's slowest usual answer,
where we had hoped for one and a half. A store that slows down in mid-load may be read at 80% of the link, not 90%.

## Hedges

A head reports a read that has taken twice the usual time, between 0.5 and 2 s. Every report also says what a whole chunk takes. The fleet's planner grants the chunk
to a second domain once it has waited four times the quickest domain's pace (`plan/grants/hedges.rs`). The first head drops its read when a peer offers the chunk.
A hedge is an ordinary grant with no proof, so the domain's account bars a second read as it always did. The budget is 2% of the chunks, or four, and half is kept for the end.
[The earlier attempt](bugs/P23-slow-reader-of-storage.md) had no budget, and took a domain that had read only small files for a quick one.

- **Age alone is no sign.** Whole queues were called late, the budget went on them, and 6 of 32 simulated loads took 35 to 48 s. A read is now late only if a later one has passed it, or nothing lands.
- **Two chunks are too few** for a small version. A slow node had begun one as a head and two as a lender.
- **Marking late chunks as forgone** would have needed no new field, but costs a census and a new plan, a hundred times a second at full size.

## One domain

Promise 5 allows it no hedge. We thought of withdrawing a request that has brought no byte, and asking again, since it has read nothing. But the answer may be
on its way or waiting to be sent again, and the store has then served the chunk twice with no failure. So one domain only keeps late reads out of the others' way,
and tries a dropped one again with no backoff. Its load ends with its latest read, which the store's client drops after 8 s.
Two domains meet the same wait whenever both are late with one chunk: 1 to 3 of 16 simulated loads took over 24 s.

## Figures

Real agents on a busy machine, one run each, against a floor of 20 s. Delays include 47 ms for the transfer. The second column was measured a few small changes before the last.

| first byte | 0.2.0 | now |
| --- | --: | --: |
| always 150 ms | 22.8-23.6 | 22.5 |
| 100-200 ms | 30.3-30.6 | 22.3 |
| 25-200 ms | 71, 75 | 22.0 |
| 50-100 ms, and 1% take 5-30 s | 78, 80 | 21.6 |
| 25-200 ms, and the same tail | | 22.6 |

**The last build did worse with a tail,** on a machine at a load of 30 to 85. The first four rows took 22.6, 23.3, 23.1 and 25.2 s, and the last 23.0, 24.6, 24.9, 29.1 and 34.8 s.
Its logs show late reads that were dropped after 8 s, so no hedge had replaced them. That was not traced. Our guess is that the budget went on reads that were hardly late:
the last change cut a head's patience from three times the usual to twice, and a hedge is charged even if the first read lands before it begins.

The first three rows are the depth's own gain, since they read one copy. With the tail and the budget spent early, simulated loads took up to 48 s, against 21.3 with hedges.
In the simulator one host reads 100 GB at 25-200 ms in 8.5 to 8.9 s, over a link of 12.5 GB/s. A head at a twentieth of the others' rate no longer holds up another rack for 10 s.

### On a machine of its own

aaab87ab ran with seeds 1 and 2, without LTO, on 32 virtual cores of a Zen 3 that ran nothing else. That was before reads had a budget of descriptors.
**The runs were not alternated with 0.2.0,** and there was no time for a third. Misses are in bold.

| first byte | slowest, s | limit | median, s | copies (limit 1.05) |
| --- | --- | --: | --- | --- |
| always 150 ms | 23.4, 23.0 | 24.5 | 23.4, 22.8 | 1.000, 1.000 |
| 100-200 ms | 23.0, **24.7** | 24.5 | 22.8, 23.2 | 1.000, 1.000 |
| 25-200 ms | 23.0, **24.6** | 24.5 | 23.0, 22.9 | 1.002, 1.000 |
| 50-100 ms, and 1% take 5-30 s | **39.8**, 24.1 | 25 | 39.8, 22.6 | 1.002, 1.003 |

So other work on the machine does not explain the misses with a tail. In the run of 39.8 s the median node waited as long as the slowest. Its logs were not kept.

## What it costs, and what is left

- If 3% of reads take 5 to 30 s, the budget runs out, and simulated loads take 46 to 49 s. The simulator never drops a read after 8 s, as an agent does.
- A head begins with one read. If that one is late, the head idles until another domain has read it.
- A slow node with the only permit still reads everything.
- Two seeds of open bugs failed in more orders. [Their counts](orders.md) are back at or under the earlier ones.
- A store that shares a low rate among our reads looks slow to answer, and the depth then settles at two seconds of reads. That shut lenders out, so they now come first. A head with no lenders still goes that deep.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**When storage is slow to answer**

A bucket may take 25 to 200 ms to begin each answer, and now and then many seconds. A node measures that delay, and keeps enough reads
in flight to fill its link: up to 512 reads or 2 GiB for each version, and 384 MiB if the version is going to the disk tier. There is nothing to set.

If a read takes four times as long as another domain's reads do, and at least a second, a second domain that is loading reads the chunk too. That is a *hedge*.
It also gets around one node that reads storage slowly. Hedges add at most 2% to the chunks read, or four chunks for a small version, and `--stealing false` turns them off.

No domain reads a chunk twice because storage is slow. So where only one domain is loading, or every domain's read of a chunk is late, or the 2% is spent,
the load's end waits until that read is answered or [dropped](../docs/reference/stores.md#when-storage-fails). Other reads go on meanwhile.
