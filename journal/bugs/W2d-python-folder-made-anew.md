# W2d. Another user can take the name of `run`'s Python folder in `/tmp`, once that is gone
Status: open

**How it showed.** The folder was deleted by hand, and another user made it anew. A Python that the server starts after that would
run their `sitecustomize`. The same goes for a `PYTHONPATH` that is passed on to another machine.

**Cause.** A name in a shared folder is anybody's once it is free, and a running server's environment cannot be changed.

**Fix.** None for a `run` that cannot write to `/run`; W2c covers root, and cleaners. Two ways were weighed, and not tried. A home
folder is often missing, or shared by hundreds of nodes. With no shared place at all, most containers would lose their early start.

**Test.** `python/tests/test_patience.py::test_a_folder_in_tmp_that_was_deleted_cannot_be_made_anew`, which is expected to fail.

**Cost.** None.

**Review.** Found in the review of W2.
