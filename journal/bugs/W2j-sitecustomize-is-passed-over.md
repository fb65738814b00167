# W2j. A Python that had `run`'s folder on its path could still take a late file for an absent one
Status: fixed

**How it showed.** With `-S`. Without our package, also if a launcher put a `sitecustomize` of its own first, or made a worker's `PYTHONPATH` from `sys.path`.

**Cause.** Python runs only the first `sitecustomize`, and none with `-S`. And ours took its folder off `sys.path`.

**Fix.** The folder also has an `encodings`, which Python imports before all else. It loads the real one, and moves the folder to the front. With `-S`, it runs our code once Python is ready,
and nobody else's `sitecustomize`. The folder stays on `sys.path`, after the command's own entries.

**Test.** `python/tests/test_patience.py::test_a_sitecustomize_that_is_put_before_ours_does_not_hide_it` and the two after it, which fail without the fix.
By hand, ten Pythons from 2.7 to 3.13 were each started in 24 ways.

**Cost.** It leans on the order of Python's start. One that has `encodings` built in is no better off than before. Python with `-S` no longer sees the bare directory; `-SE` does.
It made three things fail loudly under `--early`. Two are fixed, in [W2p](W2p-our-encodings-is-found-again.md). [W2o](W2o-unreadable-encodings-stops-python.md) is open.

**Review.** Its three tests failed with the fix reverted. Ten CPythons from 2.7 to 3.13 and PyPy 7.3 each ran in 22 ways, with the folder and without: other locales and `PYTHONIOENCODING`,
`pkgutil` and `importlib.resources` on `encodings`, subinterpreters, another user, closed streams and tight limits. Also run: `venv`, `pip` with a build, `virtualenv`, `uv`, `pex`, `coverage`, `gdb`, three embedded Pythons,
a zipped standard library, programs frozen by PyInstaller and cx_Freeze, and a folder that was empty, half deleted or unreadable. That found [W2l](W2l-cut-cache-stops-every-python.md), and the three failures above.
The fix stays, since those are rare and loud, and the bug served a wrong model in silence. Frozen programs, `pex` and an isolated subinterpreter under `-S` run but are not reached, which is [W2a](W2a-native-engines-take-late-for-absent.md).
