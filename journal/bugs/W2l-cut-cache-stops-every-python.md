# W2l. One Python with a limit on the size of its files stopped every later one under `run --early`
Status: fixed

**How it showed.** Under `ulimit -f 0`, Python died of SIGXFSZ. With 512 bytes it ran, but then no Python of that version could start under any early `run` of that user's.

**Cause.** Python cached [W2j](W2j-sitecustomize-is-passed-over.md)'s `encodings` before it ignored that signal, and does not notice a short write. A cut copy of our `sitecustomize` was passed over with a warning, so late files looked absent.

**Fix.** The folder's `__pycache__` is a file, so Python caches neither. If the cache of the rest is cut, Python waits for all the weights.

**Test.** `python/tests/test_python_folder.py::test_a_python_with_a_limit_on_its_files_starts_and_so_does_the_next`, which fails without the fix.

**Cost.** Each Python compiles those two files as it starts, in about 1 ms.

**Review.** Both cases of its test failed with `__pycache__` a folder again. Run, in each of the folder's five places: limits of 0, 20 and 3,000 bytes, some with `-S` or `-O`, and then a plain Python. All held.
Python cuts the caches of its standard library in the same way, if it has to write them, and then cannot start. So the test now has a read-only `/usr`.
