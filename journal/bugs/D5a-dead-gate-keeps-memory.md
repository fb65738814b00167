# D5a. A gate that was killed keeps evicted files
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** Both of a gate's processes were killed while a reader had files open. A queued load failed for want of space.

**Cause.** With passthrough, the kernel keeps the files that were open in a dead gate until nothing refers to its mount. A process that is still inside does,
and so does our own search for such processes, for over a second. Unmounting the gate first (D5) waited for neither.

**Fix.** A removal first ends whoever is inside a dead gate, and waits for their deaths and for any search that is under way.

**Test.** `a_dead_gates_files_are_free_before_their_room_is_used_again`.

**Cost.** Such an eviction takes a second longer.
