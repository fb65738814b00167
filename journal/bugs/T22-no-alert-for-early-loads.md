# T22. No alert fired for an early load that failed or was slow
Status: fixed

**How it showed.** `run --early` exited with 65, and the only outcome counted was `served`. The chart's own example uses `--early`.
**Found by** a separate review of the operator's tools, on real processes.
**Cause.** A reader was counted when it started, and the load's end was only logged.
**Fix.** A failure counts as `refused` too. `ChainloadLoadsSlow` also reads `longest_wait_seconds`.
**Test.** `python/tests/test_operating.py::test_an_early_load_that_fails_is_counted_as_refused`, and a case in `test_chart.py::test_each_alert_fires_on_its_fault_and_none_on_a_healthy_fleet`.
**Cost.** One wait of over 90 s now fires that alert, where it took a mean of that.
**Review,** by a separate review. A failed early load was counted as refused, also after an agent's restart, and once for four readers; a good, a killed and a timed-out one were not. The alert's rule was only read.
