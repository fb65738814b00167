# D5h. A part that plain `tar` restored goes at the next load
Status: fixed

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A part of 4 MiB, of a version of 20, was restored to a disk of 25 MB. A load of 10 MiB then evicted it.

**Cause.** `sparse::shrink_to` does nothing if the filled copies fit the cap at the start, and nothing makes their holes later. D5c's fix left this.

**Fix.** The holes of chunks that a copy lacks are always made, which takes no read. Those after codings take a read for each chunk. They are made if the copies would pass the cap,
or if one of up to 128 evenly spaced chunks is coded. So a start after the restore of an uncoded copy stays quick.

**Test.** `test_a_part_whose_holes_were_filled_outlasts_a_load_that_fits_beside_it`, which fails without the fix.

**Cost.** The first start after plain `tar` has restored a coded copy now always takes those reads. That was not timed.
