# L7f. A private entry that is replaced keeps its old group and ACL in place of the new ones
Status: fixed

**How it showed.** A tag had mode 0640 and the wrong group. It was set again with the agents' group, and they still got 77. Nor does a reader who is added to the folder's default ACL get it.

**Found by** a separate review of L7c's fix, on real processes. Before that fix the new group won, and the old one was locked out.

**Cause.** A file has one group and one ACL. The old ones win, since their readers may be at work.

**Fix.** An ACL names every reader of the old file, and of a new one, whom the owner and group leave out. Where there are no POSIX ACLs a file can have only one group, so the old one stays, with a warning.

**Test.** `python/tests/sources/test_umasks.py::test_the_new_group_can_read_too`.

**What it left.** With no ACLs the command warns, which is what promise 95 asks.
