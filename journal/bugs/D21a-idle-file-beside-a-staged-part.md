# D21a. An idle file beside a staged part keeps a leased version off the disk
Status: open

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A disk of 25 MB had a staged part of 4 MiB, and 15 MiB of that version that an ended reader had left. A leased 10 MiB never reached the disk, so it needed storage after a reboot.

**Cause.** Only prefetches trim a copy on disk. `reserve_disk` takes whole copies or nothing, and the staged part protects all of its copy.

**Tried.** Nothing yet.

**Test.** Its expected failure is in `python/tests/test_kept_parts.py`.
