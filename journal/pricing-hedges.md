# A hedge costs what the late read has brought

**The problem.** Hedges may add 2% to what is read, or four chunks. Each counted as a whole chunk, even if the late read had brought nothing. So a rack whose storage hung or [crawled](bugs/N403-slow-rack-outlasts-the-hedges.md) used up the budget, and healthy racks then waited for it ([N400](bugs/N400-hung-rack-holds-up-a-healthy-one.md)).

Seconds for the healthy rack of two, as the mean (and worst) of 24 or 48 simulated orders. A hung read fails after 30 s.

| a hedge is free | chunks of 1 MiB, quick storage | slow storage, which alone needs 15 s |
| --- | --- | --- |
| never | 42.3 (65.1) | 68.4 (71.7) |
| if storage fails all the late domain's members | 16.4 (40.5) | 17.3 (51.3) |
| after twenty times the taker's usual read | 9.2 (10.9) | 38.9 (39.3) |
| after 5 s | 8.6 (9.4) | 15.8 (16.2) |
| if storage fails any of them | 6.4 (9.0) | 15.8 (16.2) |
| **priced by the reader's rate** | 6.6 (6.8) | 15.9 (16.1) |

"All" fails because a mate that happens to be idle has no failures, steals the chunk, and hangs in its turn. A rule of time alone is the simplest, but a file that is slow for everyone would be read in full by one domain after another.

**The rule.** A domain reports the most that its slow readers get, which they already measure in order to be [cancelled](cancelling-by-rate.md), and nothing for one that storage is failing.
Its hedged reads cost that rate, times how long they ran, and at most a chunk each. The price is worked out afresh for each hedge, since the first are granted after a second, and a rate takes two.

That covers hung and slow racks alike, and keeps the 2%. Readers that are each far through a slow chunk still use the budget up, and the rest are then waited for.
