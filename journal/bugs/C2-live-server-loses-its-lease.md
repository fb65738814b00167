# C2. A live daemon loses its lease
Status: open

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** Its model was evicted under a nested `run`, `su`, a hard limit on locks, or Python's `subprocess`.

**Cause.** A keeper knows a daemon only by a mark, which all those replace or lack.

**Fix.** None was built. `run` could hand its keeper the descendants that it has as it exits.

**Test.** `a_daemon_that_has_lost_the_mark_keeps_the_lease`, which is expected to fail.

**Cost.** None.
