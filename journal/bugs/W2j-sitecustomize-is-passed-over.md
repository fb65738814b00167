# W2j. A Python that had `run`'s folder on its path could still take a late file for an absent one
Status: fixed

**How it showed.** With `-S`. Without our package, also if a launcher put a `sitecustomize` of its own first, or made a worker's `PYTHONPATH` from `sys.path`.

**Cause.** Python runs only the first `sitecustomize`, and none with `-S`. And ours took its folder off `sys.path`.

**Fix.** The folder also has an `encodings`, which Python imports before all else. It loads the real one, and moves the folder to the front. With `-S`, it runs our code once Python is ready,
and nobody else's `sitecustomize`. The folder stays on `sys.path`, after the command's own entries.

**Test.** `python/tests/test_patience.py::test_a_sitecustomize_that_is_put_before_ours_does_not_hide_it` and the two after it, which fail without the fix.
By hand, ten Pythons from 2.7 to 3.13 were each started in 24 ways.

**Cost.** It leans on the order of Python's start. One that has `encodings` built in is no better off than before. Python with `-S` no longer sees the bare directory; `-SE` does.

**Review.** None yet.
