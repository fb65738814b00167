# W18. A Job goes on without a file if its gate and the volumes' plug-in are both dead
Status: fixed

**How it showed.** A container waits for a late file of its volume. The plug-in is killed, and then both of the gate's processes. The `open` fails, and the container goes on.

**Cause.** A gate's calls wait only while some process has its `/dev/fuse` open, and those three are all that do. The agent or the next plug-in kills the container,
so no server stays up on part of a model. But a Job may have exited with 0 by then, and a volume, unlike `run`, cannot change an exit code.

**Fix.** A guard in the pod's own cgroup keeps the device, and kills and bars the containers first. See [the options](../kubernetes.md#a-guard-in-the-pod).

**Test.** `crates/cli/tests/cluster/local/gates/volumes/mod.rs::no_call_fails_in_a_container_whose_gate_and_plugin_are_both_killed`, which fails without the fix.
