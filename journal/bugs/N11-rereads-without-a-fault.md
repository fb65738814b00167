# N11. Chunks are read twice with no fault
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** Nodes that rebooted onto links 25 times slower read 12% again, and scattered parts 0.2%.

**Cause.** A recalled peak rate makes the slower link look fallen. The case of parts is not traced.

**A worse effect, which is fixed.** In many orders one node took minutes, up to 897 s, and 7 copies were read. It gave up any fetch from a fallen peer at once, for a chunk that it might read itself, and then began it again.
What each had sent filled its link, so its own reads were given up too. Now only fetches from before the verdict are given up (`Downloader::is_late`).

| simulated | median, s | worst, s | mean copies |
| --- | --: | --: | --: |
| before, 16 orders | 53.0 | 896.6 | 1.93 |
| after, 48 orders | 42.0 | 60.0 | 1.13 |

**The rest has no fix.** An agent that starts on a link 25 times slower than it recalls sees just what one sees whose link has collapsed. Promise 6 needs the second one's chunks read again, and promise 5 itself calls a twentieth a failure.

**Test.** `links_that_were_swapped_for_slower_ones_between_loads_are_no_failure`, holds loads to 90 s, and its check of one copy is expected to fail. The case of parts has none.
