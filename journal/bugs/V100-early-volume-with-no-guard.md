# V100. An early volume's container goes on without its weights if all our processes are killed
Status: open

**Found by** [the design of volumes](../volumes-wait.md), and shown by a separate test of 0.4.0.

**How it shows.** A Job has a volume with `early: "true"`. Root kills the gate, the plug-in and the volume's guard together. The Job's calls fail, it reads none of its weights, and it exits with 0.

**Cause.** A container inherits only mounts, so it cannot hold the gate's device as `run`'s command does. The agent no longer kills it either, since [it cannot prove whose it is](../who-may-enter-a-gate.md). The next plug-in does.

**Attempts.**

| option | outcome |
| --- | --- |
| Every volume waits for the whole version | [Built](V100-volumes-always-wait.patch), and the outside test then passed. Not kept: `early: "true"` would start nothing early, where the promises say that it does, and a spread volume would still have this bug. |
| The guard waits in the gate with the device, so that no kill can end it | Weighed again. Readers that were stuck in just that way outlived their pid namespace by ten minutes, until the mount was forced. A pod could then not be deleted while our processes are down. |
| The mount itself holds the device | Only 9p's `trans=fd` keeps an arbitrary file, and nodes need not have it. Not built. |

**Test.** `no_call_fails_in_a_container_whose_gate_guard_and_plugin_are_all_killed` is expected to fail.
