# A model as a Kubernetes volume

## The problem

On its first real kubelet, the chart worked only for a server in a `privileged` namespace, with a rebuilt image and a changed command.
A throwaway CSI plug-in removed all three needs. With 31 s of transfer and 25 s of boot, a volume that waited for the whole version served after 58 s,
and one that mounted a gate at once after 32 s, as `run --early` did. But replacing that plug-in's pod in mid-load broke its servers for good.

## What was decided

The rule is that nothing a server needs lives in the plug-in's process.

| question | built | weighed, and not built |
| --- | --- | --- |
| Who serves the gate? | The gate's own pod, which an upgrade leaves alone. A volume is a bind of its folder. | The plug-in, as in the prototype: every upgrade then ends gates. |
| Who holds the lease? | A link beside the lock's file, in the tier. It names the pod, and ends with a reboot. | A lock in the plug-in dies with it. One in a FUSE mount needs Linux 6.9. A renamed lock's file could be missed by an agent that is listing the folder. |
| How does a container without `HostToContainer` leave the gate? | The plug-in enters its namespace, and binds the real folder there. | To require that setting, which the plug-in cannot see. |
| What follows a failed load? The kubelet restarts a container without asking us. | Kill the pod's processes that have the mount, and put a FUSE mount with no server on the target. The runtime then cannot make a container. | To unmount: a server would start on an empty folder. To kill each restart: it would run until we noticed. |
| Whose processes are those? | Those in the pod's cgroup. | All that have the mount: so does the host, and any pod that mounts the kubelet's folder. |
| Who may mount a model? | Listed namespaces, or a claim. | Everybody: an upgrade would open all the weights to every tenant. |
| How do a replica's pods agree? | One template with an exact version. | To resolve a tag once for a claim or a group, for which every node would need to write shared objects. |

## What went wrong

- We took the kubelet's bad `:authority` for fixed since 1.26. That is so for CSI calls, but 1.34 still sends the socket's path when it registers a plug-in, and `h2` resets
  the stream. The usual sidecar would be a second image to pull on every node, so a filter drops that header instead. No test without a kubelet would have shown this.
- The gate's binds were writable, and a remount does not propagate. They are now read-only before they are attached, which takes Linux 5.12.
- The first hook for `helm uninstall` evicted from the whole fleet. Two releases can share an etcd, so it now names its own nodes.
- `preemptionPolicy: Never` would keep a larger tier from preempting a server, but would leave that node with no agent. The chart refuses such an upgrade instead.

## Measured

All on one machine of 32 cores, with a load of 35 to 140. The two kinds took turns.

| seconds from `kubectl create` to serving, with 16 s of transfer and 12 s of boot | all runs |
| --- | --- |
| `run --early` | 15.9, 16.1, 16.1, 16.1, 16.6, 16.3 |
| the volume | 15.6, 15.5, 15.5, 15.7, 15.5, 15.6 |

The static binary links glibc, and so has the same allocator and `memcpy`. musl was not tried. Each figure is the median of a series of eight or nine loads of 1.6 GB.
The first series used release builds, and the others those that we ship.

| | static | dynamic |
| --- | --- | --- |
| a load from a directory (s) | 0.77, 3.29, 1.40 | 0.88, 2.69, 1.08 |
| from an encrypted peer (s) | 1.05, 3.67, 1.57 | 1.12, 3.56, 1.53 |
| CPU of both agents (s), in the first two series | 8.7, 10.0 | 10.8, 7.2 |
| their user and system time (s), in the third | 1.73 and 4.30 | 1.69 and 4.25 |
| a warm `run -- true` (ms) | 12, 20, 16 | 16, 31, 22 |

A load's time varied up to fivefold within a series, so those rows settle nothing. User time, which is where linking would show, varied by only a tenth, and is the same.

The plug-in uses the `tonic` and `reqwest` that we had, with its few messages written out. It and `loona-hpack` took 20 of the 1,324 s that a release build's crates add up to,
and were done half a minute before the relay began. `kube` was not tried, for three calls.

## What is left

- While an agent's pod is replaced, its memory request is free. A pending pod can take that room, and is then preempted. To put the request on the gate's pod would close the gap,
  but would make the agent the first to be evicted.
- A Deployment that must keep its old pod until the new one is ready still waits for ever, on a tier that holds one version: see [the last section](#the-four-findings-that-had-only-a-warning).

## A separate review

| what broke | the fix |
| --- | --- |
| When a gate was killed in mid-load, a job's `open` failed, and it went on before the plug-in's next look. | The plug-in takes a copy of the gate's `/dev/fuse` (`pidfd_getfd`), so calls wait until it has killed their containers. To look more often would still have been a race. |
| If a load ended while the plug-in was away, and the gate died next, the new plug-in covered a container that had already missed files, and let it run. | Whoever is still in a dead gate is killed first. |
| From reading: processes were killed in the order of their ids, so a parent could see its child die, and exit with 0. | All are stopped first. No test forces this. |
| A static glibc crashed with SIGSEGV on a name that `/etc` lacks, under Debian's usual `files systemd`. The agent makes such a call for `--admin-group`. | A static binary loads no modules, and `scripts/build-static` tries that. |
| From reading: if the accelerator's tier took all that the cgroup allows, the RAM tier got a cap of 0, which turns it off with its pinned and leased copies. | It stays on. |
| `helm upgrade --reuse-values` from 0.2.0 failed with a nil pointer. | The error names the flag that works. To take a missing value for "off" would have lost the gate in silence. |
| The image had no notices, and the manual did not say that its binary contains glibc. | Both do, and the notice names glibc's source. The Dockerfile has still not been built. |

The upgrade from 0.2.0's chart and binary held on a real kubelet, with the values given again and with `--reset-then-reuse-values`. A reader kept its process and its lease, and 0.2.0's
`run` started another. After a reboot the pin was still there, and with the store's weights deleted, volumes showed the right bytes of a pinned, a leased and an idle version.
A process outside the pod that has the same mount outlives the pod's kill, and that is now tested.

The steps of a volume's life and the filter for `:authority` were only read, and nothing more was found. These stay:

- Pods that name a tag resolve it each for itself.
- Before Kubernetes 1.30 there is no admission policy, so the plug-in's account may patch any node.
- `helm uninstall` takes idle copies from the disk too, since `evict` cannot spare one tier.

## A guard in the pod

If a gate was killed in mid-load while the plug-in was down, a Job went on without a file, and exited with 0 ([W18](bugs/W18-gate-and-plugin-both-dead.md)).
The plug-in's copy of `/dev/fuse` broke our own rule, that nothing a server needs lives in the plug-in's process.

| option | outcome |
| --- | --- |
| The agent keeps a copy too | Weighed. Deleting our namespace ends all three pods at once. |
| Jobs wait for the whole version | Weighed. A server could still start on part of one, and a spread version needs its gate for good. |
| The kernel keeps the device | We found no way. A descriptor in a socket's queue is collected once no process has the socket. |
| The kernel kills the container when a pipe closes (`F_SETSIG`) | Weighed. It misses a container that starts later, and the runtime makes one on a dead gate, since `stat` is cached. |
| **A process in the pod's cgroup keeps the device** | Built. Kubernetes cannot end it without ending the pod. |

The guard is in place before the target shows a gate, or the mount fails. When the gate dies, it kills the containers, bars the target, and only then exits.
It also kills one whose working directory is in a gate that has been covered, which used to wait for the agent. A running plug-in replaces a guard that dies in mid-load.

What is left takes root on the node: to kill the guard by hand, and then the gate before a plug-in has replaced the guard.
The container's calls then fail, and the agent or the next plug-in kills it, but a Job that ignores the error may exit with 0 first. We weighed these, and built none:

| option | why not |
| --- | --- |
| More processes keep the device, or replace each other | One `kill` can name them all. |
| The guard traces each container, with `PTRACE_O_EXITKILL` | Every signal would pass through the guard, no debugger could attach, and a later container is missed. |
| A thread of the guard waits, unkillably, in a FUSE mount of its own | By reading, it would hold. But a killed guard would then keep its pod from ending, until someone aborted that mount. |
| The kernel keeps the device, through `nbd` or `9p` | Nodes need not have those modules. |

The first build passed every test without a kubelet, and on a real one the Job still exited with 0. With cgroup v1 the kubelet makes no cgroup for a pod under `devices`,
so the guard stayed in the plug-in's there, and that is the tree by which runc kills a container. It now makes the pod's cgroup in every tree.

## A volume of a part

A part's folder in the tier has absolute links, which lead nowhere in a pod.

| option | outcome |
| --- | --- |
| Mount the tier in the pod too | Weighed. Every tenant would see every model. |
| Stay in the gate for good | Weighed. Replacing the gate's pod would end every such server. |
| **A small tmpfs with a bind for each file** | Built. It is put together in a namespace of its own, and attached in one step. |

To start early, the pod first gets the part's gate. That bind is private, or the gate's own cover of links would reach the pod. The plug-in covers it instead, as it does for a
container without `HostToContainer`. Without passthrough a private bind is served by plain FUSE reads, at 1 s a GiB, so there a part waits until it is whole.
Nodes are not labelled for parts, since a pod could not name the part that it prefers.

## The four findings that had only a warning

**A change of model can wait for ever.** `maxSurge: 0` was not enough, even in our example: with several replicas, the controller ends one old pod, and the scheduler may put the new one beside another.

| option | outcome |
| --- | --- |
| The plug-in deletes the old pod | Weighed. It ends a server that its Deployment asked to keep, and every node would need the right to delete pods. |
| It deletes the new pod | Weighed. The scheduler would choose the same node again. |
| The tier as an extended resource | Weighed. Each pod would have to name its model's size, and pods that share a version would be counted twice. |
| Refuse such Deployments | Weighed. They are right wherever a tier holds two versions, and a policy cannot see sizes. |
| **The example keeps replicas apart, and a policy warns of other Deployments** | Built. A user's own can still wait, with its old pods serving. So can the chart's example under `run`, if its replicas share a node. One node cannot show replicas that keep apart. |

**A tool that sizes requests by use takes the tier's reservation away.** If it lowers the limit too, the agent already shrank its tier. If it lowers only the request, the scheduler gave the same memory out twice, in silence.
The agent now gets its pod's request from the downward API, and keeps within that too. To refuse such a pod at admission would have left the node with no agent. A resize in place is seen only at the next restart,
and a restarted agent's usage still does not show the tier.

**Our pods can preempt a server.** The chart refused any larger request, even on empty nodes, which taught operators to leave `mayPreempt` on. It also missed the two small pods that the upgrade from 0.2.0 adds.
It now adds up what each node has free, and refuses only where that is too little. With `mayPreempt`, the test's added pod does preempt its server. The check lists every pod, which was not timed on a large cluster.
A class with `preemptionPolicy: Never` for the small pods was weighed, but a pod with a volume cannot end without the plug-in, so a full node would never make room.
A pod that only holds the reservation would close the gap of a restart, but the upgrade would need the tier's memory twice. The test restarts an agent on a full node beside a pending pod, and the running server stays.

**A reader under `run` was named by its pod's UID.** We had thought that the name needs the API server or every pod's logs. But `/var/log/containers` has only links, whose text has the namespace, the name and the UID.

The first run of the new tests failed three times, by their own faults: they left the trial's etcd out of a full node's sum, and gave a bare pod the example's anti-affinity.
In that run, with a load of about 100, servers under `run --early` served after 16.3, 16.0 and 16.6 s, and those on a volume after 15.6, 15.7 and 15.7 s.
All 22 tests then passed on the static binary that we ship, with 16.7, 16.4 and 16.5 s against 15.5, 15.5 and 15.7 s.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/start/deploying.md) leaves out.

**A model as a volume**

- **`model` is an exact version,** so that the pods of a replica agree. A pod that serves alone may add `wholeReplica: "true"`, and then give `NAME:TAG`, or a published
  `hf://` or `oci://` name. It resolves that once, and keeps the version even through a reboot.
- **`only` mounts [a part](../docs/guides/parts.md) of an exact version.** It takes patterns, joined by commas. Before Linux 6.9, its pod starts only once the part is whole.
- **Pods of `volumes.namespaces` may name any model.** For any other namespace, an administrator makes a claim on one model.
- **A pod should call its claim `readOnly`.** KServe's `pvc://` does not. Such a pod starts only once the version is whole and immutable, which takes the gate and Linux 6.0, and cannot have a part.
- **The engine boots while the weights arrive,** as under `run --early`. Opening a late file waits, so give the startup probe time for the load.
- **The volume is the lease.** The version stays until the pod has gone, and `chainload ls` names the pod. It keeps its room through failures and reboots. A pod that still waits for some of its volumes may have to give the others back to an older one.
- **If the load fails or a file is spoilt, the containers that mount it are killed.** They show `CreateContainerError` while the load is retried, and
  start again once the version is whole. `kubectl describe pod` gives the cause, and also the exact version and any long wait.
  So are those in a gate that dies, before any of their calls fails, even if all our pods are down. An idle process, `volume-guard`, sees to that. It runs in the cgroup of each pod, and watches for spoilt files too, and the plug-in stands in for one that is killed.
- **Nodes are labelled with what they hold:** `version.chainload/9f2c41d07a3b` and `model.chainload/llama` are `memory` or `disk`, for a node's
  32 largest versions that it has whole, under each of their names. This takes Kubernetes 1.30. A `/` in a model's name becomes `_`. Have pods prefer these labels, and never require them.
- **`HostToContainer` matters only before Linux 6.9,** where it saves a second copy of the weights. A container that starts early with another volume
  mounted inside the model's folder stays in the gate.

If a tier holds only one version, a node's old pods must go before a new one can load there. So set `maxSurge: 0` and keep replicas on separate nodes, as the example does,
or use `Recreate`. Otherwise the old pods go on serving, and the new one waits, with an event that says why. From Kubernetes 1.30 on, `kubectl` warns of such a Deployment.
