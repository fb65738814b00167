# L7g. A publisher who cannot keep a private entry's owner or group locks them out
Status: open

**How it showed.** A tag had mode 0600. Someone who may not `chown` set it again under umask 077, and got a warning. Its old owner could no longer read it.

**Found by** the fixer of L7c, by reading, and then shown on real processes.

**Cause.** Only root can give a file away, and only a member can give it to a group.

**Fix.** None tried. A refusal would also stop publishers who share a store by a default ACL, and lock nobody out.

**Test.** `python/tests/sources/test_umasks.py::test_a_publisher_who_may_not_chown_locks_no_owner_out`, which is expected to fail.
