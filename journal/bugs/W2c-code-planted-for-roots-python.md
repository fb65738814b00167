# W2c. A local user could plant code for the Python that `run --early` started
Status: fixed

**How it showed.** In two ways, both brought in by W2's fix. With umask 0, Python made a `__pycache__` in our folder that anyone
could write. And once a cleaner had removed `/tmp/chainload-python`, another user could make it anew, while a server's
`PYTHONPATH` still named it.

**Cause.** `run` left `__pycache__` to Python, and relied on a name in a shared folder for longer than it held that name.

**Fix.** `run` makes `__pycache__` itself. Root uses `/run`, where nobody else can make a name. Everywhere, the folder holds a file
that is dated ten years ahead, so a cleaner that goes by age never empties it. Deleting it by hand from a shared place still frees
the name: see W2d.

**Test.** `python/tests/test_patience.py::test_no_umask_lets_another_user_plant_compiled_code`,
`test_root_keeps_its_code_where_no_other_user_can_make_it_anew` and `test_a_cleaner_never_frees_the_name_of_a_folder_in_tmp`,
which fail without the fix. The test with nowhere to write now closes `/run` too.

**Cost.** None.

**First review.** Found and fixed in the review of W2.

**Review.** Played another user who lists all that they can and makes it anew; see W2d. The test with nowhere to write closes one more
place, and the one that changes its user counts the same two definitions, so both are as strict.
