# W2d. Another user can take the name of `run`'s Python folder in `/tmp`, once that is gone
Status: partly fixed

**How it showed.** The folder was deleted by hand, and another user made it anew. A Python that the server starts after that would
run their `sitecustomize`. The same goes for a `PYTHONPATH` that is passed on to another machine.

**Cause.** A name in a shared folder is anybody's once it is free, and a running server's environment cannot be changed.

**Fix.** The path now ends in 128 random bits, in a folder that others can at no time list or watch. So they must also learn it, as
from a log or a command line. W2c covers root, and cleaners. Three ways to avoid a shared folder were weighed, and not built. A path
through `/proc/PID/fd` is closed to a command that changes its user, and is a stranger's once the pid is reused. A home or runtime folder
is missing in most containers. And code that the agent kept beside its socket would let the agent's user run code as every server.

**Test.** `python/tests/test_patience.py::test_another_user_cannot_find_out_which_folder_in_tmp_to_make_anew` fails without the fix.
`test_a_folder_in_tmp_that_was_deleted_cannot_be_made_anew` gives the path away, and is expected to fail.

**Cost.** None.

**Review.** Found in the review of W2, and narrowed in that of W2c. Nobody else has tried to break the secret name yet.
