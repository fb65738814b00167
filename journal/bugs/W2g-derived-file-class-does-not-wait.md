# W2g. After `open(early=True)`, a class that had been derived from `FileIO` took a late file for an absent one
Status: fixed

**How it showed.** It raised `FileNotFoundError`, unless it called `FileIO.__init__` by that name. And a class that was derived later could not have a metaclass of its own.

**Cause.** Its base was still the original. The stand-in had a private metaclass.

**Fix.** Such classes get the stand-in as their base. Its metaclass is plain `ABCMeta`, as that of `io.RawIOBase` is.

**Test.** `python/tests/test_patience.py::test_such_a_class_waits_for_a_late_file` and `test_a_file_class_may_have_an_abstract_metaclass_of_its_own`, which fail without the fix.

**Cost.** As before, a metaclass that is not derived from `ABCMeta` raises `TypeError`, and `type(file) is io.FileIO` is false for what `open` makes. `isinstance` is true.

**Review.** Found and fixed in the review of W2f, and tried on Python 3.10 to 3.13. Another person opened a late file through 11 derived classes at once, with mixins,
diamonds, slots, `Generic` and metaclasses, on 3.11. All waited.
