# D10b. A tier passes its cap while a reader reads holes
Status: fixed

**Found by** a test of what the fix of D10 left, by a model.

**How it showed.** A reader leased 99 bytes of a 32 MiB file, and mapped all of its descriptor with `MAP_POPULATE`. The file passed the tier's cap of 16 MiB.

**Cause.** A read fault on a tmpfs fills a hole, and the ledger counts only chunks.

**Tried.** D10's fix, which empties the holes each second. A descriptor cannot be limited to a range, so the reader can fill them again.
We also tried to forbid the filling, on a file of 32 MiB with 99 bytes written: by a read-only mount, by the immutable flag, and by a `memfd` with its four seals. After one private, read-only mapping, each took all 32 MiB.
Only a charge for the whole file would keep the cap, and a part could then no longer fit where its files do not. [M8a](M8a-descriptor-shows-holes.md) has the same cause.

**Fixed.** `open` now gives only whole files, and ranges are copied by `read` ([the decision](../immutable-from-the-first-reader.md)). No reader can reach a tier's holes.

**Test.** `test_a_client_of_the_socket_gets_its_ranges_and_no_hole`, and `a_later_change_does_not_reach_a_reader_of_ranges`.
