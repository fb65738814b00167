# E154. What a command had downloaded stayed hidden
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. That followed a reboot with the cache on a shared disk, or a container's end while a child outlived the command. `HF_HOME='$SCRATCH/hf'` put it below the working directory.

**Cause.** Files reached the user's cache only when a view was closed, and we found that cache by rules of our own.

**Fix.** There is no view. The command uses the user's cache at its own path, and [a hook](../loading-by-name.md) leads the client to our copy. Only the client decides where that cache is. Views that 0.4.0 has left are never touched, since they may hold the only copy of a file; the changelog says how to empty one.

**Test.** `python/tests/sources/test_by_name.py`, `test_what_the_command_saves_stays_where_it_was_saved`, and `python/tests/hub_clients/test_with_and_without_run.py`, `test_from_pretrained`.

**Cost.** See that entry.
