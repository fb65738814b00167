# T17. `publish` misses a file that changes and keeps its time
Status: fixed

**How it showed.** After `cp -p` or a write through a mapping during the hashing, it printed a version that was not in the folder.

**Found by** the first reviews, of fe1f93d.

**Cause.** The two listings compared only inode, size and mtime.

**Fix.** They compare ctime too, and ask an NFS server afresh (not run on NFS). The sync of L1 makes the next write through a
mapping change the times. In tmpfs it does not, so there the files are hashed twice.

**Test.** `python/tests/sources/test_taking.py::test_a_file_that_changes_after_it_was_read_publishes_nothing`, which fails without
the fix.

**Cost.** A pause of 20 ms, for the clock to tick. Twice the hashing in tmpfs, where 8.6 GB took 1.2 to 1.7 s on a busy machine, and 0.5 to 0.9 s before.
The progress shows only the first pass. A `chmod` or a new hard link during the hashing now fails the publish too.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. Nothing was found.
A second review changed a file and put back its time, renamed another over it, and swapped the folder, each during the hashing. Each publish failed.
