# C9a. A dead gate ends a reader whose version is whole
Status: open

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** A server that works in its model's folder is killed with the gate.

**Cause.** Its working folder is in the gate, which no other gate can take over.

**Fix.** None was tried.

**Test.** `a_reader_that_works_in_its_whole_version_outlives_the_gate`, which is expected to fail.

**Cost.** None.
