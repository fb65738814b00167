# N11. Chunks are read twice with no fault
Status: partly fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** Nodes that rebooted onto links 25 times slower read 12% again, and scattered parts 0.2%.

**Cause.** A recalled peak rate makes the slower link look fallen. The case of parts is not traced.

**A worse effect.** In many orders one node took minutes, up to 897 s, and 7 copies were read. It gave up any fetch from a fallen peer at once, for a chunk that it might read itself, and then began it again.
What each had sent filled its link, so its own reads were given up too.

**Tried, and undone.** Giving up only the fetches from before the verdict (`Downloader::is_late`) cured that in the simulator, whose tests all passed.
But with it a real rack with four slow nodes that heal took 58 to 63 s in three runs of six. Builds without it took 44 to 50 s in all thirteen. All were debug builds on a busy machine, and no miss was traced.

| simulated | median, s | worst, s | mean copies |
| --- | --: | --: | --: |
| before, 16 orders | 53.0 | 896.6 | 1.93 |
| after, 48 orders | 42.0 | 60.0 | 1.13 |

**Tried, and not kept** ([patch](../small-rules.patch), `n11`). Giving up a fetch at once only the first time for each chunk cures it too: in 60 orders the worst fell from 935 s to 60, and the copies from 1.61 to 1.12.
But that real rack again took 59 to 62 s in three runs of six, and 44 s in the others. Without the rule it took 61 s in one of three, so the miss may not be the rule's. Those three were of an optimised build, and the machine's load was 60 to 210.

**Fix,** of the wait. A fallen peer whose fetches are given up rests for a second, and twice as long each time, where it rested for a tenth (`Upstream::abort`). In 96 orders the worst took 65 s, and 1.15 copies were read.
Giving fetches up only while storage is idle cured it too, but cost a collapsed holder's mates 2 s with chunks of 4 MiB. Asking a fallen peer for nothing while storage has work left one order of twelve at 284 s.

**The first extra reads have no fix.** An agent that starts on a link 25 times slower than it recalls sees just what one sees whose link has collapsed. Promise 6 needs the second one's chunks read again, and promise 5 itself calls a twentieth a failure.

**Test.** `links_that_were_swapped_for_slower_ones_between_loads_are_no_failure`, holds the time in 96 orders, and is expected to fail for the copies. The case of parts has none.
