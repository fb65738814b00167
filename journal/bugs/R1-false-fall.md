# R1. A link that had not fallen was taken to have
Status: partly fixed

**How it showed.** A link at 6% or 7% broke promise 5 in every run, and one at a tenth now and then.
**Found by.** The first reproductions.
**Cause.** The threshold was a fourteenth, the rates went by whole chunks, and a full queue was taken for proof.
**Fix.** A fourteenth only gets a link gone around. A proof needs bytes that arrive evenly for over a second at under a nineteenth
of the peak, on a link that is not busy sending. A false verdict lifts as soon as more arrives. Four more false proofs were traced in `tenth`, and each is closed:
- A short queue at a lender, whose read nobody measures (5003545). Under 2 s, that is now left to its borrower's probe.
- A burst that had only just come, beside a fetch that an uplink had held up for long (5000185). The queue must have stood for half the wait.
- A holder whose link was busy the other way (5002059), and a loader that was busy lending (5003300). Neither now counts as idle.

The simulator's model was not changed. In the same 8,000 `tenth` seeds, promise 5 broke in 8 before and in none after. Those traced were among them.
**Still open.** False verdicts are rarer and not gone: 13 of the first 6,000 have one in a domain, against 23. Bytes that leave are not counted, so a
link of 125 kB/s that drops to a tenth is still condemned (`uneven` 1047938, in 7 of 12 orders of messages; in 3 others a load goes a minute without a chunk). A peak is measured to about a tenth, so a link at a twentieth may be waited for.
Fresh seeds show two more ways, each on a link at a tenth that three versions share: a loader's test of its upstream condemns its own link (the fleet of `tenth` 21001771, in 7 of 24 orders of messages),
or a planner condemns both ends of a fetch (`tenth` 20007653). Lifting that test's verdict as soon as more arrives, or withholding it while the loader sends, did not cure the second.
In `tenth` 22003935 a lender's read is slow, on a link at a tenth behind a narrow uplink. Two of its planner's pings, 2 s apart, are each late by a moment, which looks like a standing queue. No cure was tried.
`tenth` 23009522 is alike: a lender's read is slow behind a narrow uplink, and its planner's own link, at a tenth, delays the pings.
In `tenth` 23009862 and 23013724 and `uneven` 23007556, a loader that may be busy sending reports that it is stalled, and `has_failed` in `health/verdict.rs` condemns it.
Disregarding such reports cured the first two and `tenth` 20007653, but held loads up for 12, 16 and 26 s in three tests of collapsed links, so it was dropped.
A link that moves far away in mid-load is still condemned if its bytes come with no pause: see [R1b](R1b-distance-taken-for-a-queue.md).
After [R1a](R1a-slow-peers-look-like-a-fall.md), a fast node whose mates all have 25 kB/s was still judged "all but stopped" in 2 of 32 plays of the outside check's `calm-uneven`, and once 4 chunks were read again. That was not traced, but [R1c](R1c-fresh-read-counts-against-the-link.md) looked the same.
**Test.** `testing/sim/tests/sim/rereads.rs::a_link_at_six_or_seven_percent_is_no_failure`, and those seeds in
`seeds.rs::seeds_that_once_read_a_chunk_twice_pass`, which fail without the fix. `no_seed_reads_a_chunk_twice` is expected to fail,
as are `reads_a_chunk_twice_because_a_busy_link_looks_stalled` and `rereads.rs::a_link_that_moves_away_is_no_failure_however_evenly_its_bytes_come`.
**Cost.** A link that falls to just a twentieth is less often taken for failed.

**Review.** Of 2,000 warm fleets with very slow storage, links at 7% or 10%, and messages held up to 0.9 s, 4 read a chunk twice after a false fall. At bc0019a, 7 of the first 1,000 did.
Demanding two failed self-tests cured 2 of the 4, but held loads up for 22 and 29 s in the tests of P6, so it was dropped.

The outside check also saw, once, a sound link taken for fallen just as its mate's was mended, and the rack read 1.9 copies. That was not traced.

`tenth` 91000032 condemns a link at a tenth that three versions share, in 5 of 200 orders. Sparing a link whose own speed is still over a nineteenth of its peak ([patch](../small-rules.patch), `n10c`) left all five.

**Later.** A loader's test of its upstream now needs [slow ballast too](../evidence-about-a-link.md). `tenth` 20007653 and 91000032 then passed 400 orders each, and their tests are strict. The others are still expected to fail.
Messages that are held up for seconds, beside chunks that are slow for another reason than the link, still pass for a standing queue: 3 of 1,000 seeds of agents with a past.
`pasts.rs::slow_chunks_are_no_failure_while_messages_are_held_up_too` is expected to fail, and the `aged` family leaves that pair out.
