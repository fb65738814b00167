# N4. A part under another name took over every load of its version
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** A sound load hung on a dead mirror, or failed for a name that another reader had mistyped.

**Cause.** Each new load replaced the one name under which the session read storage.

**Fix.** `Origins` reads a chunk only under the name of a load that wants it, and blames storage once all such names are refused. An unknown name fails only its own loads.

**Test.** `parts_under_a_mistyped_name_fail_no_load_under_the_right_one`. It has not been seen to fail without the fix, though both first reproductions now pass. In it the mistyped load may succeed, probably by [B13a](B13a-cached-digest-loads-under-any-name.md).

**Cost.** None measured.
