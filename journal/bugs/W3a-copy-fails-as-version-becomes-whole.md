# W3a. Under `--early`, `shutil.copytree` failed if the version became whole meanwhile
Status: fixed

**How it showed.** A test of W3 failed with EINVAL. It is an error, and never a wrong answer.

**Cause.** The version's path moves from a folder of links to the plain files once it is whole. `copytree` had listed links, and
then read one.

**Fix.** In a Python process that was started early, `os.readlink` of such a file gives its real path. Native code that does the
same can still get EINVAL, as part of W2a.

**Test.** `python/tests/test_patience.py::test_a_file_is_no_link_before_or_after_the_version_is_whole`, which replaced one that
failed without the fix.

**Cost.** None.

**Review.** The race in W3's review ran across the move to the whole version, and found nothing of this kind.
