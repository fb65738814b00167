# T12b. With the store's mount point still empty, a version was reported as never published
Status: fixed

**How it showed.** The store's directory was there, with nothing mounted on it, as after a boot. `run`, `prefetch` and `resolve` exited with 66.

**Cause.** The fix to T12 knew only a directory that does not exist.

**Fix.** Before a version or a tag is called unknown, the directory is looked at. If it has no entry at all, that is the error, with exit code 1; a load by 12 digits
waits, and `doctor` fails. Making every read of it an outage was tried first. A lone loader was then no longer served through an idle node, so that was dropped.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_mount_point_with_nothing_on_it_is_named_as_the_cause`, which fails without the fix.

**Cost.** `doctor` fails on a new store with no file in it. A mount point with a stray file in it still looks like a store, and the error then says only that
the version is not published in that directory.

**Review.** A separate review tried eleven commands on an empty mount point. `tag` still said "not published", with 66: that is fixed, with one more line in the test, which fails without it.
`versions` lists nothing and exits with 0, as for a new store. Once the store was mounted, the same agent loaded.
A third tried `tag` by digest and by 12 digits, and eight more commands. The line for `tag` fails with its fix undone. `versions` was still silent, and now warns, with one more line in the test.
A fourth saw that line fail with the warning undone. `--json` still prints only the list, and neither a directory in use nor an empty bucket draws the warning.

**What it left.** That such a load fails at all is [T12g](T12g-never-mounted-store-fails-loads.md).
