# E150. Ranks under `run hf://` corrupted a blob in the user's cache
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. Four `run`s fetched one more file of a cached repository with huggingface_hub 0.36. Ranks failed in 7 of 7 trials, and twice one read wrong bytes with no error. With any client, four ranks downloaded a base model four times.

**Cause.** Each `run` had a temporary view of the cache, with locks of its own over shared blobs, and did not show what others downloaded later.

**Fix.** There is no view. The command uses the user's cache at its own path, and [a hook](../loading-by-name.md) leads the client to our copy.

**Test.** `python/tests/hub_clients/test_with_and_without_run.py`, `test_four_ranks_at_once`.

**Cost.** See that entry.
