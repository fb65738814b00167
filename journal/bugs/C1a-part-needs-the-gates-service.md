# C1a. A cached version's part fails while the gate's service is down
Status: open, with no test yet

**Found by** a separate test of the fixes of parts and volumes, by a model.

**How it showed.** `run --only` exited with 1. It came with the fix of C1 and V1.

**Cause.** A hard link needs the immutable flag lifted, and that error fails the load. That fix stays, since readers got empty files before it.

**Tried.** Nothing yet.

**Test.** None.
