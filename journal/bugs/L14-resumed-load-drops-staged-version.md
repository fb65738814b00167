# L14. A load that resumed dropped a staged version, with RAM empty
Status: fixed

**How it showed.** A prefetch yielded, and kept its part of the accelerator. When it resumed, it evicted a version that had been confirmed as staged a second before.

**Found by** the first reviews, of fe1f93d.

**Cause.** Demotion was tried only for loads with no unfinished copy.

**Fix.** It is tried for those too. A reader that may not wait for so long a copy moves its own chunks to a new copy in the free tier, and evicts nothing.

**Test.** `crates/cache/src/tests/places.rs::a_load_that_resumes_demotes_what_has_taken_its_place` and `a_reader_that_resumes_and_cannot_wait_…`. Both fail without the fix.

**Cost.** A prefetch that resumes waits for the demotion, as a new one does.

**Review.** 435 random loads, time-outs, cancelled prefetches, sets, evictions and kills, on an accelerator with room for one and a half versions, lost no whole version. The old binary lost three in 203. Copies of over 1 GiB were only read.
