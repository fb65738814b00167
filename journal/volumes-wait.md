# A volume waits for the whole version unless it asks to start early

**The problem.** A dead gate fails every call once nobody has its device open. `run`'s command [inherits the device](holding-the-device.md), but a container inherits only mounts.
So a volume relied on the gate, its guard or the plug-in being alive. With all three killed, `ls` in the container said "Transport endpoint is not connected", and a glob would have found no weights.
The test `a_container_finds_every_file_though_all_our_processes_are_killed_as_soon_as_it_starts` showed that.

**How likely.** It takes root on the node. The guard is in the cgroup of the volume's own pod, and the OOM killer passes it over, so to delete all our pods, or to kill their cgroups, is not enough.
But a `kill` by hand can name them all, and the promise is "whoever has died".

**The rule.** A volume is the version's real folder, and is mounted once that is whole. No process of ours is needed to read it. Only one with the attribute `early: "true"` is ever shown through a gate.
A version that is spread over two tiers has no real folder, so it is refused without that attribute. The chart has one memory tier.

| other option | why not |
| --- | --- |
| The mount itself keeps the device | We found no such object. A backing file, a loop device and `autofs` take only regular files or pipes, and none of those holds a descriptor. |
| A thread of the guard waits, unkillably, in a FUSE mount of its own | Weighed. A killed container whose call the gate had read ends only once the agent aborts the gate. With no guard to bar the target, the kubelet then starts the next container in the aborted gate. |
| A tmpfs of real folders, with a bind from the gate for each file | Weighed. Listings and `stat` would outlive the gate, though `open` would fail. But the kubelet's bind of a `subPath` is not recursive, so it would show [empty files](bugs/V1-subpath-of-a-part-has-empty-files.md). |
| The kernel's caches answer for a dead gate | [Tried](bugs/C9a-dead-gate-ends-a-whole-reader.md). `ls` failed, and memory pressure may empty any such cache. |
| Delete the early start of volumes | It would end every server that is in a gate when the plug-in is upgraded. And a slow engine would lose its overlap for good, to a fault that only root can cause. |

**Cost.** A pod's engine boots after the load, where it booted during it. Under `run`, that was 137 s against 112 s in one measurement. We did not time it with volumes.
A pod that 0.3.0 mounted stays as it is, and waits for the whole version at its next mount.

**With `early: "true"`,** all is as before. If root kills the gate, the guard and the plug-in together, the container's calls fail until an agent or a plug-in has killed it. A Job may exit with 0 first, so Jobs should not set it.
