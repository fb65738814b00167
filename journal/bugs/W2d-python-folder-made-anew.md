# W2d. Another user could take the name of `run`'s Python folder in `/tmp`, once that was gone
Status: fixed

**How it showed.** The folder was deleted by hand, and another user made it anew. A Python that the server started after that ran
their `sitecustomize`. The same went for a `PYTHONPATH` that was passed on to another machine.

**Cause.** A name in a shared folder is anybody's once it is free, and a running server's environment cannot be changed. A first fix made the name secret, which a log gives away.

**Fix.** `PYTHONPATH` never has such a name. Root uses `/run`, or else `/dev`, and others use `~/.cache`. A user with no home of their own still writes to `/tmp`, but the path is then
`/proc/PID/fd/900`, through `run`'s descriptor. That stays with the deleted folder, and the kernel refuses it if the pid is later a stranger's. It would not refuse root, so root
never does this. The secret name, and the file that kept cleaners away, are gone.

**Test.** `python/tests/test_python_folder.py::test_a_user_who_knows_its_path_cannot_make_it_anew_once_it_is_deleted`, which fails without the fix in four of its five cases, and
`test_a_stranger_who_has_runs_pid_later_cannot_stand_in_for_it`. The first replaces the tests of the secret name, of cleaners and of `/run`: it deletes everything, and gives the path away.

**Cost.** A root that can write to neither place warns, and waits for all the weights. A path through `/proc` does not reach into a new user or pid namespace. So with no home,
a Python in such a sandbox needs our package, as in [W2a](W2a-native-engines-take-late-for-absent.md). So does one that starts after `run` was killed.

**Review.** The first fix fell to a user who was given the path, in every place but `/run`. The second's author ran it as process 1, under an outer `/proc`, nested four
deep, and with 200 descriptors. Another person tried 15 odd or hostile homes, 30 first starts at once, a worker with no descriptors and a
daemon. Each Python waited, and nothing was written in another user's folder. A command that gave up capabilities did not wait:
[W2h](W2h-command-with-fewer-capabilities.md). The other ways to lose the path are in W2a. NFS was not tried. The test that replaces four is as strict: the planter is
given both paths, all is deleted, and the victim really runs a Python.
