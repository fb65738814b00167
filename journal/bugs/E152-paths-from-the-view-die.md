# E152. Training worked once, and then failed for good
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. `datasets` keeps the paths of images in its own cache. They led through the view, so every later start failed, even without `run`. A second pod with its own mount of the cache also deleted the first one's view under its command.

**Cause.** Every path that the client gave lay in a temporary folder, whose life a lock decided.

**Fix.** There is no view. The command uses the user's cache at its own path, and [a hook](../loading-by-name.md) leads the client to our copy.

**Test.** `python/tests/hub_clients/test_with_and_without_run.py`, `test_datasets`.

**Cost.** See that entry.
