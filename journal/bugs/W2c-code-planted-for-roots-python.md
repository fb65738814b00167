# W2c. A local user could plant code for the Python that `run --early` started
Status: fixed

**How it showed.** In two ways, both brought in by W2's fix. With umask 0, Python made a `__pycache__` in our folder that anyone
could write. And once a cleaner had removed `/tmp/chainload-python`, another user could make it anew, while a server's
`PYTHONPATH` still named it.

**Cause.** `run` left `__pycache__` to Python, and relied on a name in a shared folder for longer than it held that name.

**Fix.** `run` makes `__pycache__` itself. Root uses `/run`, where nobody else can make a name. A file that was dated ten years ahead
kept cleaners away elsewhere, until W2d's fix made the name of no use to others.

**Test.** `python/tests/test_python_folder.py::test_no_umask_lets_another_user_plant_compiled_code`, which fails without the fix. W2d's test has taken the place of
two more, of `/run` and of cleaners.

**Cost.** None.

**First review.** Found and fixed in the review of W2.

**Review.** Played another user who lists all that they can and makes it anew; see W2d. The test with nowhere to write closes one more
place, and the one that changes its user counts the same two definitions, so both are as strict.
