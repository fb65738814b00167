# T2. `publish ./llama`, `.` and `""` publish another folder, or the whole store
Status: fixed

**How it showed.** Each printed a digest and exited with 0.

**Found by** the first reviews, of fe1f93d.

**Cause.** Every relative path was tried from the store's root first.

**Fix.** A path that begins with `/`, `./` or `../` means what it does to a shell, and a bucket refuses it. An empty path is
refused. A bare path that leads to two places in the store is refused; if the other is outside the store, there is a warning. A
URL must be under the store's own, at a slash. `publish` says which folder it takes, and that it left out `.git` or `.cache`.

**Test.** `python/tests/sources/test_taking.py::test_a_path_that_could_mean_two_folders_never_takes_the_wrong_one` and
`test_a_path_outside_a_bucket_is_not_taken_for_one_inside`, which fail without the fix.

**Cost.** `.` and `./x` no longer start at the store's root.

**Review.** Bare, `.`, absolute, one-file and `file://` paths took the right folder. The tests in `publish.rs` and `s3.rs` only spell their paths anew, and are as strict.
