# T18p. A part that misses the tier's size by less than its reader's other folder queues for good
Status: fixed

**How it showed.** A reader held 40 small files, and asked for those and a range. In a tier of 1.55 MB that needed 1.4 MB, and would have waited for the reader's own lease.

**Found by** a separate review, on a real agent.

**Cause.** Each part's folder is charged 5 KB for each file. A rank under `--split` names all that its `run` holds, so the agent counts those bytes, but not `run`'s folder.

**Fix.** A request with `has_lease` counts the leases on all or some of what it asks for as lasting, folders included, and is refused if it cannot fit beside them.
A rank sets that, and so does any Python process that has a part of the version open.

**Test.** `python/tests/test_parts.py::test_a_wider_part_fits_beside_its_readers_own_or_is_too_large`, which fails without the fix.

**A second cause.** A sweep over the tier's size then found a part that was rightly not refused, and still queued for good: the folders of earlier parts, which nobody leased, kept their room.
They now go within a second of a load waiting for their version. Under `--no-wait` such a load is still told that it would have to wait.
The sweep is `a_wider_part_waits_for_the_leases_of_others_but_never_for_its_readers_own`, in `crates/cache/src/tests/parts.rs`.
