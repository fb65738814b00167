# W9. A nested `run` hid that the outer version was still arriving
Status: fixed

**How it showed.** Under `run A --early -- run B -- ENGINE`, the engine was never told of A, and so took its late files for
absent.

**Found by** the first reviews, of fe1f93d.

**Cause.** Every `run` removed or replaced `CHAINLOAD_ARRIVING`.

**Fix.** A plain `run` leaves the variable alone. An early one lists its own versions first, and then those that it inherited.

**Test.** `python/tests/test_patience.py::test_a_nested_run_does_not_hide_what_is_still_arriving`, which fails without the fix.

**Cost.** None.

**Review.** Nested four runs, three of them early and one version twice, as root and as another user. Python saw the outermost late file, and each version was listed once.
