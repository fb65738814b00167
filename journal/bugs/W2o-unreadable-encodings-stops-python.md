# W2o. Under `run --early`, Python cannot start if it may list our folder but not read its files
Status: fixed

**How it showed.** A fatal `PermissionError`, before any of the program had run. `run` lets everyone read those files, so it takes a `chmod` or a sandbox's policy. A folder that cannot be listed is passed over.

**Cause.** Python finds [W2j](W2j-sitecustomize-is-passed-over.md)'s `encodings` by its name, and does not go on to the next when it cannot read it. No code of ours has run by then.

**Fix.** None. Let the command read the folder, or leave out `--early`. W2j's fix stays: without it, such a Python starts, cannot read our `sitecustomize` either, and takes a late file for an absent one.

The same file misleads the `modulefinder` of Pythons before 3.8, which [W2p](W2p-our-encodings-is-found-again.md)'s fix does not reach. That fails loudly too.

**Test.** `python/tests/test_python_folder.py::test_a_python_that_may_list_the_folder_but_not_read_its_files_starts`, which is expected to fail.

**Cost.** None.

**Review.** None yet.

**Fixed** by deleting the folder: `run` no longer touches `PYTHONPATH`. The gate makes every program wait instead.
