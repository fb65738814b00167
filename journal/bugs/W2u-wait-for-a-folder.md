# W2u. Python's `wait_for` of a folder returned at once
Status: fixed

**How it showed.** `wait_for("unet")` returned while the weights in that folder were missing, and native code took them for absent. `has_arrived` was true of it, and of `/etc/passwd`.

**Found by** a separate review of the clients, on real processes.

**Cause.** `has_arrived` asked only whether the path exists.

**Fix.** It is false for a folder, and for a path that leaves the version. `wait_for`, `size` and `header` then raise `NoSuchFile`.

**Test.** `python/tests/test_early.py::test_only_a_file_of_the_version_can_have_arrived`, which fails without the fix.

**Cost.** One more system call for a file that is there.

**Review,** by a separate review. Waited for folders, outside paths, an empty file and odd spellings during an early load. Only files returned; a path through `..` now raises `NoSuchFile` even if it leads to one.
