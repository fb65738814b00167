# B106. Publishing a branch breaks the name of its commit
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Servers ran `hf://org/m@COMMIT`, published under another name with `--exclude`. After somebody's `run hf://org/m`, each of their starts exited with 2.

**Cause.** Publishing a branch or an OCI tag also enters the version under its commit's or digest's URL, which then stood for two.

**Fix.** That URL is left alone if it stands for other files under another name. So of two quantisations that are published from one branch, the commit's URL gives the first, where it gave an error.

**Test.** `python/tests/sources/test_url_moves.py::test_publishing_a_branch_leaves_its_commit_to_whoever_has_named_that`.
