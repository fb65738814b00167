# W2e. After `open(early=True)`, a late file looked absent to what had been imported by name
Status: fixed

**How it showed.** A module had run `from os import stat` or `from io import FileIO` before the version was opened, as is usual.
Those gave ENOENT.

**Cause.** The stand-ins replaced the originals only in `os`, `io` and `builtins`. That is enough only as Python starts.

**Fix.** They replace them in every module that is loaded, by any name. One that is kept in an object, or as a default argument,
stays native, as in W2a.

**Test.** `python/tests/test_patience.py::test_what_was_imported_by_name_before_opening_early_sees_a_late_file_too`, which fails
without the fix.

**Cost.** One pass over the loaded modules' names, once in a process.

**Review.** Found and fixed in the review of W2b. A second review read the fix, and tried one thing, which fails: a class that was derived from `FileIO`
before the version was opened, and that calls `FileIO.__init__(self, ...)` by that name, now raises `TypeError`. That is [W2f](W2f-derived-file-class.md). By reading, `super()` is not affected.
