# T18p. A part that misses the tier's size by less than its reader's other folder queues for good
Status: open

**How it showed.** A reader held 40 small files, and asked for those and a range. In a tier of 1.55 MB that needed 1.4 MB, and would have waited for the reader's own lease.

**Found by** a separate review, on a real agent.

**Cause.** Each part's folder is charged 5 KB for each file. A rank under `--split` names all that its `run` holds, so the agent counts those bytes, but not `run`'s folder.

**Fix.** None tried. A request would have to name the leases that outlast it.

**Test.** `python/tests/test_parts.py::test_a_wider_part_fits_beside_its_readers_own_or_is_too_large`, which is expected to fail.
