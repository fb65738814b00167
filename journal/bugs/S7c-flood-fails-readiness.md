# S7c. A stranger could fail the chart's readiness probe
Status: fixed

**How it showed.** Beside a flood of half-sent requests from 2,000 addresses, the health port answered after 1.4 to 2.2 s.
**Cause.** A probe waits its turn behind the flood, by design. The liveness probe allowed 5 s, but the readiness probe had the default of 1.
**Fix.** It allows 5 s too.
**Test.** `python/tests/test_chart.py::test_probes_outlast_a_flood_of_the_metrics_port`, which fails without the fix.
**Cost.** None.
**Review.** Beside 20,000 to 35,000 connections a second from 2,000 addresses, on a machine at load 100, 29 of 30 probes took under 3.5 s and one 5.4 s. It takes three in a row to fail.
