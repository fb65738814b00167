# T23e. `ChainloadAgentDown` missed an agent that Prometheus had not seen in the last hour
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. [T23d](T23d-agent-down-resolves-itself.md) admitted it.

**How it showed.** By reading: no alert came for an agent that had never started, or that stayed down through an hour's outage of Prometheus.

**Cause.** A target that is down shows only its labels, and none said that it was an agent.

**Fix.** The chart's PodMonitor labels its targets `chainload="agent"`, and the rule takes that too. The rules' file asks other scrapers to do the same.

**Test.** `test_each_alert_fires_on_its_fault_and_none_on_a_healthy_fleet`, under `promtool`. The relabelling has not run under a real Prometheus operator.

**Cost.** The agents' series gain a label, so each begins anew at the upgrade.
