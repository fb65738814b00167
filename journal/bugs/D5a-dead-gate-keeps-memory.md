# D5a. A gate that was killed keeps evicted files
Status: open, with no test yet

**Found by** a separate test of one node, by a model.

**How it showed.** Both of a gate's processes were killed while a reader had files open. A queued load failed for want of space.

**Cause.** Not found. Something still holds the files once they are unlinked.

**Fix.** Unmounting the gate first (D5) was not enough.

**Test.** None yet.

**Cost.** None.
