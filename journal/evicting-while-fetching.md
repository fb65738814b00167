# Evicting while fetching

A load used to wait until its victims were gone. Unlinking takes 0.058 s a GB on 4 KiB pages and 0.005 on huge ones, which for 640 GB
extrapolates to 37 s and 3 s before the first fetch.

## Options
- **Unlink on several threads.** It shortens the wait without removing it. One thread already frees small pages four times as fast as
  we can fill them, so it was not built.
- **Truncate the victim bit by bit**, or reuse its pages. A reader that still maps it would be killed or see other bytes.
- **Start at once, and trust the unlinking to keep ahead.** It usually would, but a cap must always hold.
- **Start on credit** (kept; `ledger/credit.rs`). The load is booked whole, and owes what is not free yet. A removal reports each file as
  it goes. No slot opens unless every huge page that its chunk touches fits under the cap, and a fetch that is refused is tried again 5 ms later.

A load waits for a head start of a 64th of its size, or it would join a chain only to stall it.

## Result
Two versions of 3.2 GB in 16 files replace each other, in a tmpfs no larger than the cap, so that passing the cap would be an error.
Every byte was compared. Milliseconds from the eviction to the start of fetching, on a busy machine:

| mount | chunks | before (`7e4c547`) | after (`6923337`) |
| --- | --- | --- | --- |
| small pages | 256 KiB | 526, **671**, 433 | 27, 38, **64** |
| small pages | 4 MiB | 381, **529**, 401 | 12, 12, 11 |
| huge pages | 256 KiB | 24, 27, 24 | 15, 15, 15 |
| huge pages | 4 MiB | 34, 44, 34 | 12, 14, 12 |

Ten of those milliseconds are the queue's polling. In the second row the pages are also [collapsed](readying-pages.md#making-small-pages-huge), and so quicker to free.

## What is left
- A tmpfs frees a file's space only when all of it is gone, so a victim that is one file is still waited for whole.
- If a victim turns out not to be removable, the load evicts others, or waits for the retries. It does so as a slow load, and not as a queued one.
- The simulator's folders go all at once, so only the cache's own tests cover credit.
