# M5. A denial and a timeout get the wrong exit codes
Status: fixed

**Found by** a separate test of the manual, and one of the fleet's commands, by a model.

**How it showed.** A file that storage denies gives 65, and not 77. `prefetch --cancel --timeout` gives 69 while etcd is frozen.

**Cause.** A denial travels between agents as a bad source. The cancellation's timeout is taken for a missing agent.

**Fix.** The chain still treats both alike, which needs no new message. A `Failure` carries whether it was a denial, from the read to the load that it ends. A denied manifest, tag or record had the same mistake.
`prefetch` takes an agent's silence at the deadline for the timeout.

**The first fix** looked the denial up in the node's list of troubles, which keeps only 16. A separate test of readers, by a model, found that 24 of 40 denied loads still gave 65.

**Lead.** That test once saw a short digest in a denied directory store give 2. It was not looked into.

**Test.** `python/tests/sources/test_refusals.py::test_a_denied_file_is_not_called_bad_data`, and `test_each_of_many_denied_versions_is_called_denied` beside it.
