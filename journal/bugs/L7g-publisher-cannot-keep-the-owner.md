# L7g. A publisher who cannot keep a private entry's owner or group locks them out
Status: fixed

**How it showed.** A tag had mode 0600. Someone who may not `chown` set it again under umask 077, and got a warning. Its old owner could no longer read it.

**Found by** the fixer of L7c, by reading, and then shown on real processes.

**Cause.** Only root can give a file away, and only a member can give it to a group.

**Fix.** An ACL names the old owner and group. If none can be set, the command exits with 77 and leaves the old entry. An NFSv4 ACL is copied; NFS itself was not run.

**Test.** `python/tests/sources/test_umasks.py::test_a_publisher_who_may_not_chown_locks_no_owner_out`, and `test_where_there_are_no_acls_such_a_publisher_leaves_the_old_entry`.

**Cost.** Without POSIX ACLs, publishers who share private entries must share their group.
