# M7a. `publish` prints a version that it has found to be spoilt
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** A file changed before `--pack` read it. The command exited with 65, and printed the version, against promise 22.

**Cause.** The fix of M7 printed it after any failure of `--pack` or `--base`.

**Fix.** After such a failure it is printed only if the packing did not fault its files, and it passes the check that `tag` makes.

**Test.** `test_a_version_whose_files_change_before_it_is_packed_is_not_printed`.
