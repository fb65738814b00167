# D10b. A tier passes its cap while a reader reads holes
Status: open

**Found by** a test of what the fix of D10 left, by a model.

**How it showed.** A reader leased 99 bytes of a 32 MiB file, and mapped all of its descriptor with `MAP_POPULATE`. The file passed the tier's cap of 16 MiB.

**Cause.** A read fault on a tmpfs fills a hole, and the ledger counts only chunks.

**Tried.** D10's fix, which empties the holes each second. A descriptor cannot be limited to a range, so the reader can fill them again.

**Test.** `test_a_reader_of_holes_does_not_take_a_tier_past_its_cap`, which is expected to fail.
