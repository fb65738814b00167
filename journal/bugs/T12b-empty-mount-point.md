# T12b. With the store's mount point still empty, a version was reported as never published
Status: fixed

**How it showed.** The store's directory was there, with nothing mounted on it, as after a boot. `run`, `prefetch` and `resolve` exited with 66, and
`doctor` said that storage answers.

**Cause.** The fix to T12 knew only a directory that does not exist.

**Fix.** A directory with no entry at all is an outage too.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_mount_point_with_nothing_on_it_is_waited_for`, which fails without the fix.

**Cost.** On a new store with no file in it, a load waits and `doctor` fails, saying that it is empty. A mount point with a stray file in it still looks like
a store, and the error then says only that the version is not published in that directory. One more `readdir` for a file that is missing or behind a link.
