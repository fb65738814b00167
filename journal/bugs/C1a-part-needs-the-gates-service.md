# C1a. A cached version's part fails while the gate's service is down
Status: fixed

**Found by** a separate test of the fixes of parts and volumes, by a model.

**How it showed.** `run --only` exited with 1. It came with the fix of C1 and V1.

**Cause.** A hard link needs the immutable flag lifted, and that error fails the load. That fix stays, since readers got empty files before it.

**Fix.** The load waits for the service, as a trim does, and the agent's log says so. The kernel gives an immutable file no new name, and with
the service down there is no gate either. Copying the files would take room that the load was not admitted for.

**Test.** `a_new_part_of_an_immutable_version_waits_for_the_service`.

**Cost.** Such a part does not start until the service is back, where with symbolic links it started at once.
