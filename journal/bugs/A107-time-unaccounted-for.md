# A107. `gc` freed what a vanished node had used, also after a restore of the registry
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A node served a retired upload while etcd was down, and was replaced. Or it reported its use and left, and the registry was restored. `gc` freed the version within the grace.

**Cause.** Nothing showed that a report was missing.

**Fix.** Each agent keeps a session in the registry until its last report, and a few renew a beat. A session that nobody answers for, or a gap in the beat, begins the grace again, once. See [the decision](../gc-needs-and-gaps.md).

**Test.** `only_a_node_that_vanishes_with_no_last_report_begins_the_grace_again_and_only_once`, `a_gap_in_the_registrys_history_begins_the_grace_again`.

**Cost.** A write at each agent's start and stop, a read a second and a write a minute for the fleet. A fleet that loses a node in every grace period frees nothing. [A112](A112-use-that-leaves-no-trace.md) remains.
