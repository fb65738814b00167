# D10d. A Rust reader of ranges that locks its memory takes the tier past its cap
Status: open

**Found by.** A search for the mistake of [D10c](D10c-python-reader-locks-its-holes.md) elsewhere, by a model.

**How it showed.** A Rust lease's holes are readable in its process. What `mlockall` does then was measured on a mapping of the same kind, and not with a Rust reader: a file of 400 MiB with one page written took all 400 MiB.

**Cause.** `Ranges` maps all of a file, as it did in 55530738.

**Tried**, on that mapping:
- With the gaps made unreadable, one range stayed at 4 KiB. But with 40,000 ranges the process ran out of mappings after 32,678, which would bring [C28](C28-python-cannot-map-many-ranges.md)'s refusal to Rust.
- With `MADV_GUARD_INSTALL` on the gaps, 40,000 ranges stayed at their own 156 MiB, for 0.8 MB of page tables. Only recent kernels have that for files.

Neither is in the client, whose last look would also have to open each chunk's edges. Guards, with unreadable gaps for older kernels, are the next thing to build.

**Test.** `a_reader_of_ranges_that_locks_its_mappings_fills_no_holes`, which is expected to fail.
