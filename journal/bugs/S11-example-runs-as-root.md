# S11. The chart's example server ran as root, and so was an admin of the fleet
Status: fixed

**How it showed.** By reading the chart. Root may pin, evict and prefetch on every node.

**Found by** the first reviews, of fe1f93d.

**Cause.** The pod set no user, so it ran as its image's.

**Fix.** It runs as `example.user`, with `runAsNonRoot`, no capabilities, and a home under `/tmp`. No cluster has run it.

**Test.** `python/tests/test_chart.py::test_the_example_does_not_run_as_an_admin_of_the_fleet`, which fails without the fix.

**Cost.** The image's engine must be usable by a user other than root.

**Review.** Only read, and its test rerun.
