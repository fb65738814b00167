# C1b. `tar` of a part says that a file changed
Status: open, with no test yet

**Found by** a separate test of the fixes of parts and volumes, by a model.

**How it showed.** It exited with 1, though no byte had changed. It came with the fix of C1 and V1.

**Cause.** A new hard link moves the file's ctime.

**Tried.** Nothing yet.

**Test.** None.
