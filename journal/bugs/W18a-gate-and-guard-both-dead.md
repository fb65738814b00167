# W18a. A Job goes on without a file if its gate and its guard are both killed
Status: fixed

**Cause.** Only those two had the gate's device, and the plug-in looks ten times a second.

**Fix.** A thread of the plug-in holds [the device](../holding-the-device.md) too (`csi/src/volume/guard/standby.rs`).

**Test.** `no_call_fails_in_a_container_whose_gate_and_guard_are_both_killed`.
