# D10d. A Rust reader of very many ranges that locks its memory takes the tier past its cap
Status: fixed

**Found by.** A search for the mistake of [D10c](D10c-python-reader-locks-its-holes.md) elsewhere, by a model.

**How it showed.** A Rust lease's holes are readable in its process. What `mlockall` does then was measured on a mapping of the same kind, and not with a Rust reader: a file of 400 MiB with one page written took all 400 MiB.

**Cause.** `Ranges` mapped all of a file readably, as it did in 55530738.

**Tried**, on that mapping:
- With the gaps made unreadable, one range stayed at 4 KiB. But with 40,000 ranges the process ran out of mappings after 32,678, which would bring [C28](C28-python-cannot-map-many-ranges.md)'s refusal to Rust.
- With `MADV_GUARD_INSTALL` on the gaps, 40,000 ranges stayed at their own 156 MiB, for 0.8 MB of page tables. Only recent kernels have that for files.

**Fixed for up to 8,192 gaps in a process** (`client/src/mapping.rs`). A file is mapped unreadably, and only its ranges' pages are opened. The last look opens the chunks that it hashes.
After `mlockall(MCL_CURRENT | MCL_FUTURE)` and a second lease, a real reader's file still had only its one chunk.

**It stayed open beyond that,** or if the process has no mappings left. A file's narrowest gaps then stay readable, and those of later files.
To refuse such a lease would fail readers that work today, and lock nothing. Guards have no such limit, but at the rate above their page tables take 2 GB for 1 TB of gaps, in every reader.

**Fixed.** `open` now gives only whole files, and ranges are copied by `read` ([the decision](../immutable-from-the-first-reader.md)). No reader can reach a tier's holes.

**Test.** `test_a_client_of_the_socket_gets_its_ranges_and_no_hole`, and `a_later_change_does_not_reach_a_reader_of_ranges`.
