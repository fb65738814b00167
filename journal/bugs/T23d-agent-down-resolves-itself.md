# T23d. `ChainloadAgentDown` ended after an hour, with the agent still down
Status: fixed

**How it showed.** Under `promtool`, it fired at 60 minutes and not at 75.
**Found by** a separate review of the operator's tools.
**Cause.** The rule knew a target for an agent by what that had said in the last hour.
**Fix.** It also knows one by its own alert of the last hour.
**Test.** `python/tests/test_chart.py::test_each_alert_fires_on_its_fault_and_none_on_a_healthy_fleet`, which fails without the fix.
**Cost.** None. A Prometheus that has itself been down for over an hour does not know of an agent that stayed down.
**Review,** by a separate review. Under `promtool` the shipped rule still fires after 10 hours. On a live Prometheus with the rule's times shortened, it outlasted its window, ended when the agent came back, and did not fire for a dead target that was never an agent; the old rule ended by itself.

**What it left.** An agent that Prometheus has not seen was [T23e](T23e-unseen-agent-raises-no-alert.md), which is fixed.
