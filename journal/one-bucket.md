# One bucket pays for all reads of storage

## The problem

`--max-storage-rate` was dealt out twice: among versions, and then among each version's readers. A reader paid for a chunk after it had begun it, and the schedule kept what was left over as a debt.
So first chunks were free ([P7d](bugs/P7d-first-chunks-beyond-the-cap.md)), idle shares were wasted ([P25](bugs/P25-stalled-versions-keep-their-share.md)), and the debt shut new versions out ([P300](bugs/P300-staggered-load-shuts-others-out.md)).
Paying first had failed before, because each of 32 readers then waited on a 32nd of the cap.

## The design

- **The coordinator pays when it grants** (`plan/grants/purse.rs`). A chunk that comes back unread is refunded, so stealing costs nothing. Hedges and an inquiry's chunk are paid for too. Readers know nothing of the cap.
- **One bucket** (`schedule/src/bucket.rs`) serves the versions' orders by weighted fair queueing. An order is one chunk, or a tenth of a second of the cap. The bucket holds half a second.
  A version that has read nothing for 5 s gets only what nobody else wants, and one order every 5 s.
- **Prices are exact.** A coordinator may have no manifest, so under a cap it asks one loader for the chunks' lengths. Beyond 8,000 files, neighbours may go by their longest, so a version with more than 16,384 of mixed sizes may get only half the cap.
- **Readers and parts take turns** at what little is affordable.
- **Rollouts yield** ([P26](bugs/P26-rollout-outranks-waiting-servers.md)). While servers wait for a version of over 64 chunks, prefetches have a tenth of the readers and of the cap.

It replaced `with_rates`, the debt, the rate in each permit, each channel's `owed`, and the message that reported bytes read.

## Options that were not built

| option | why not |
| --- | --- |
| Charge the mean chunk, and settle afterwards | Beside many small files, large chunks are nearly free again. |
| Charge a whole chunk, and refund | A file of 60 kB under a cap of 1 kB/s would wait for 4 MiB. |
| Each reader asks for credit, since it knows the sizes | Credit is stranded by every steal, and must survive two changes of planner. |
| Give a rollout the readers that waiting servers cannot use | In P26, eight servers would still share storage with 24 of its readers. |

## What went wrong on the way

- A denied load's inquiry names a chunk for everyone to try, with no grant. Unpaid, that was a way round the cap: 17 s for a load that the cap allows in 60.
- Serving every affordable order in one pass ignored the weights, and a rollout got 41% for its 10%. An order now waits if one that was just paid would come before it again.
- Stamping each order from the clock gave two equal versions 2,064 and 1,392 bytes. An order now follows on from its version's last.

## What it costs

- Under a cap, a version's first grant waits one more round trip, and then for its first chunk's price. If a chunk is over a minute's worth of the cap, promises 4 and 20 conflict, and the cap now wins.
- A rollout has three readers of 32 while any server waits for storage, even if storage has room for more.
- A lender's read that fails halfway is tried again unpaid. Only the rest after each failure limits that.
- Grants that were paid for during an outage are read at once when it ends: 34 MB in 5 s under a cap of 4 MB/s, where it was 26. The mean since the load began keeps to the cap.
- A starved load's own reads keep to one reader's share of the cap on every node. That held only for those with a permit.

Prices have since become [exact for any number of files](bugs/P401-many-files-get-half-the-cap.md), and the bucket [hears what is drawn](slots.md#what-is-drawn).
