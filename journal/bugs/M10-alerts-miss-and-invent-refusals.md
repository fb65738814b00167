# M10. The alerts for refusals miss one, or invent one
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** In Prometheus 2.42, `ChainloadLoadsRefused` missed a refusal after a restart, if the last agent had also refused just one. It also fired 15 minutes after a missed scrape. `ChainloadPeersRefused` has the same form.

**Cause.** These counters are absent until their first event, and the rules' `unless ... offset` cannot tell that from a gap or a restart.

**Fix.** Both counters start at 0, and `unless` has gone. That alone would still miss a refusal between a restart and the first scrape, so the rules also fire for any count on an agent that is younger than their window, by `uptime_seconds`.

**Test.** `test_the_counters_that_alerts_watch_start_at_zero` in `python/tests/test_reports.py`, and the restart and the missed scrape in `test_chart.py`'s test of the alerts.
