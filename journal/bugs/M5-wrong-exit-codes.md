# M5. A denial and a timeout get the wrong exit codes
Status: fixed

**Found by** a separate test of the manual, and one of the fleet's commands, by a model.

**How it showed.** A file that storage denies gives 65, and not 77. `prefetch --cancel --timeout` gives 69 while etcd is frozen.

**Cause.** A denial travels between agents as a bad source. The cancellation's timeout is taken for a missing agent.

**Fix.** The chain still treats both alike, which needs no new message. The session tells them apart by what its own storage last said of the version. A denied manifest, tag or record had the same mistake.
`prefetch` takes an agent's silence at the deadline for the timeout.

**Test.** `python/tests/sources/test_refusals.py::test_a_denied_file_is_not_called_bad_data`.
