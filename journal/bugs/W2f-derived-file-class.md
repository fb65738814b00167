# W2f. After `open(early=True)`, a class that had been derived from `FileIO` could not open
Status: fixed

**How it showed.** Its call of `FileIO.__init__(self, ...)` raised `TypeError`. The fix of W2e brought this in.

**Cause.** That name now meant our stand-in, whose `super()` takes only its own instances.

**Fix.** The stand-in calls the original's `__init__` directly.

**Test.** `python/tests/test_patience.py::test_a_class_that_was_derived_from_a_file_before_opening_early_still_opens`, which fails without the fix.

**Cost.** None.

**Review.** Tried 16 uses of classes from before and after the opening: `__new__`, `read` and `close` by name, keywords, openers, descriptors and two bases. The fix holds. Found [W2g](W2g-derived-file-class-does-not-wait.md).
