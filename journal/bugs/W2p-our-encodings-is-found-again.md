# W2p. Under `run --early`, our `encodings` was found again in place of the real one
Status: fixed

**How it showed.** PyInstaller and `modulefinder` failed with `No module named 'encodings.aliases'` or the like. Python 3.8 to 3.10 could not start if `PYTHONPATH` named our folder by a relative path.

**Cause.** [W2j](W2j-sitecustomize-is-passed-over.md)'s file stays on `sys.path`, which those tools search. And it looked there for its folder's absolute name, so with a relative one it imported itself for ever.

**Fix.** Once it has run, the folder's finder no longer finds it.

**Test.** `python/tests/test_patience.py::test_a_tool_that_searches_the_path_finds_the_real_encodings` and the one after it, which fail without the fix.
By hand, PyInstaller built a program that ran, and nine Pythons from 2.7 to 3.13 started with six spellings of the path, with and without `-S`.

**Cost.** None. Before 3.8, `modulefinder` asks no finder, and [still fails](W2o-unreadable-encodings-stops-python.md).

**Review.** Both tests failed with the fix reverted. Run: ten Pythons from 2.7 to 3.13, with four spellings of the path, with and without `-S`. All 80 started, and saw a late file. PyInstaller built a program that ran.
A search of `sys.path` still finds our file if the program has cleared `sys.path_importer_cache`, or has respelt the folder: as a relative path or, before 3.11, with a last slash. That was left, since no late file is missed.

**What it left.** Nothing. That file went with [the gate](../gate.md).
