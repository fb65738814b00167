# R1. A link that had not fallen was taken to have
Status: partly fixed

**How it showed.** A link at 6% or 7% broke promise 5 in every run, and one at a tenth now and then.
**Cause.** The threshold was a fourteenth, the rates went by whole chunks, and a full queue was taken for proof.
**Fix.** A fourteenth only gets a link gone around. A proof needs bytes that arrive evenly for over a second at under a nineteenth
of the peak, on a link that is not busy sending. A false verdict lifts as soon as more arrives. **Still open:** a peak is measured
to about a tenth, so a link at a twentieth may be waited for. Bytes that leave are not counted, so a link at a tenth whose queue
is seconds long is still condemned in rare seeds. In `tenth`, promise 5 breaks as often as before, in 8 of 8,000 fresh seeds,
though by a new way: six of them have a link at a tenth behind an uplink at a few hundredths, and seem to pass the proof in
`health/crawl.rs`. We suspect the model, which queues a chunk on every link of its path at once, and have not shown that. One,
5002059, has no verdict, and was not traced.
**Test.** `testing/sim/tests/sim/rereads.rs::a_link_at_six_or_seven_percent_is_no_failure`, which fails without the fix.
`testing/sim/tests/sim/seeds.rs::no_seed_reads_a_chunk_twice` is expected to fail.
**Cost.** A link that falls to just a twentieth is less often taken for failed.

**Review.** Only read, and its tests were run. The judge of promise 5 still goes by the faults that were injected, and is stricter than before about what counts as dropped.
