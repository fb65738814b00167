# E153. `hf cache prune` under `run` deleted the weights of the user's main branch
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. The user had two commits that shared their weights.

**Cause.** Our links hid the newer commit's, so the blob seemed to be only the older one's.

**Fix.** There is no view. The command uses the user's cache at its own path, and [a hook](../loading-by-name.md) leads the client to our copy.

**Test.** `python/tests/hub_clients/test_with_and_without_run.py`, `test_pruning_the_cache`. `python/tests/sources/test_by_name.py` has `test_what_the_user_has_changed_in_that_commit_is_not_hidden`.

**Cost.** See that entry.
