# E210. A second save beside a model is not seen
Status: open

**How it showed.** Found by a separate test of this release's fixes. Two commands under `run hf://…` each saved a file of one name beside the model, by a rename. Every later program read the first. `run` warned, and exited with 0.

**Cause.** When a command ends, the user's cache gets what it has saved, but nothing there is replaced. The second file stays in the command's own folder, which the warning names.

**Fix.** None yet. Replacing needs proof that the file in the cache is the one that the command replaced.

**Test.** `python/tests/sources/test_by_name.py`, `test_a_second_save_replaces_the_first`, which is expected to fail.

**Cost.** None.
