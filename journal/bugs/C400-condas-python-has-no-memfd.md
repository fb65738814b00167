# C400. With Conda's Python, ranges, tensors and early starts raise `AttributeError`
Status: fixed

**Found by** a model, which ran the Python tests with conda-forge's Python 3.11.

**How it showed.** `open(tensors=…)`, `open(ranges=…)` and `open(early=True)` failed with "module 'os' has no attribute 'memfd_create'".

**Cause.** That Python is built for glibc 2.17, and leaves out the calls that came later, whatever system it runs on.

**Fix.** The package asks the C library itself. We checked every other name that it takes from `os`, `signal`, `fcntl`, `mmap`, `socket`, `select` and `resource` against that Python, and ran 398 of the package's tests with it.

**Test.** `python/tests/test_old_builds.py`.

**Cost.** None.
