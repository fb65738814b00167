# T3. `publish --upload` publishes torn files, and drops links without a word
Status: fixed

**How it showed.** A file that was rewritten during the copy was published half old and half new. A folder whose weights were
links was published without them.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only the copy was watched for changes, and links were skipped.

**Fix.** After the copy, each file is read again and compared, and the folder is listed again. If anything differs, the copy is
deleted and nothing is published. A link or a special file is refused unless it is excluded.

**Test.** `python/tests/sources/test_taking.py::test_a_file_that_changes_after_it_was_read_publishes_nothing` and
`test_an_upload_refuses_a_link_unless_it_is_excluded`, which fail without the fix.

**Cost.** The local folder is read twice. A folder with links needs `--exclude`.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. The changed upload test also demands the refusal, so it is stricter.
A second review uploaded folders with `.git` and `.chainload` in them, which gave T2a.
