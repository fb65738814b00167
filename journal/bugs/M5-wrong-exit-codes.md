# M5. A denial and a timeout get the wrong exit codes
Status: open

**Found by** a separate test of the manual, and one of the fleet's commands, by a model.

**How it showed.** A file that storage denies gives 65, and not 77. `prefetch --cancel --timeout` gives 69 while etcd is frozen.

**Cause.** A denial travels between agents as a bad source. The cancellation's timeout is taken for a missing agent.

**Tried.** Nothing yet.

**Test.** `python/tests/sources/test_refusals.py::test_a_denied_file_is_not_called_bad_data`.
