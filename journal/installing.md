# The wheel, the chart and `doctor`

**The problem.** An engine's image needed a binary from one place and a package from another, the Kubernetes manifests had to
be edited by hand, and nothing said that a node would be slow until it was.

## The wheel

Maturin is the usual tool, and runs Cargo itself. Cargo unifies features differently for one package than for the workspace's
tests, so CI would have compiled the dependencies twice. A small Hatchling hook can instead wrap the binary that the tests
have just built: the test of the wheel takes about 5 s. The hook reads the wheel's glibc tag from the binary. A release
wheel built without LTO was 7.4 MB.

`scripts/test-quickstart` runs [the quickstart](../docs/start/quickstart.md) word for word. Its first run crashed in llama.cpp, which
looked like our fault until the same happened on the original file. Its portable build worked, but took minutes to compile, and the page
needed an OCI registry too.

The page now takes its model from the hub, and serves it with `transformers serve`, which comes as wheels. pip took 145 s for those
alone, most of them PyTorch's CUDA libraries, so the page uses uv, which fetches them while Chainload compiles. One run from nothing, through
caches of PyPI and the hub and with the crates already downloaded, took **381 s, against our aim of 300**. The 32 cores had a load of about 100, so that is
noisy: 289 s were our own release build, and every wheel had come before it ended. With everything installed and a load of 50 to 70, the rest took 42 s.
No quiet machine has timed it.

Stopping servers and agents together left a root agent's files immutable, so the page now evicts in between.

## The chart

`helm-sdkpy` needs Python 3.12, and Debian 12 has 3.11. `helm-python-sdk` wraps Helm's own library too, and renders the chart in CI.

A schema does not know our flags or our metrics, so the tests also start a real agent on the rendered arguments, run the mount
script in a mount namespace, and have `promtool` fire each alert. Several counters appear only at their first event, which
`increase()` cannot see; the rules allow for that.

After a reboot, a reader's pod may start before the tmpfs is mounted, and would then hold the empty directory beneath it for
good. Mount propagation cures that, but a propagated mount is not read-only. So the tier is a folder inside the tmpfs, and
readers ask for a directory that must exist. That rests on Kubernetes' documentation: no cluster has run it.

## `doctor`

It could have taken the agent's flags and looked for itself, which would work before an agent is started. But it would then
see its own cgroup, credentials and secret, and those are exactly what differ. An agent starts even when nothing can be
reached, so the agent does the looking.

Its estimate against a real load, on 16 agents of the lab with 64 MB and 12.5 MB/s links, one run each on a busy machine:

| storage | estimated | took |
| --- | --: | --: |
| 2 MB/s to a node, 40 MB/s in all | 5.1 s, by the link | 5.9 s |
| 0.4 MB/s to a node | 10.0 s, by storage | 11.3 s |
| 6 MB/s in all | 5.1 s, by the link | 11.1 s |

The last is a miss: one node cannot see a limit that all readers share. `--max-storage-rate` tells it, and the documents say so.

## Other processors

The cipher is C that chooses its instructions at run time, and its build passes `-maes` and `-mtune=native`, so we feared a crash on an older processor. There is none.
`scripts/test-arm` now has an agent under QEMU read storage and exchange encrypted models with a native one. That held as qemu64 and Nehalem, which lack AES, as Westmere, Sandy Bridge and Haswell,
and on ARM64 as Cortex-A53 and Neoverse N1. The first five held for the static binary too. QEMU's ARM processors all have AES, so one without it has not been tried.

No ARM64 library for Rust 1.95 could be had on that machine. That build used conda-forge's Rust 1.94, with the features turned on that 1.95 made stable, so the script ran in two halves.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Operating Chainload**

It raises its own limit on open files to the hard limit.

**Will this node be fast?**

| check | what it looks for |
| --- | --- |
| memory tiers, huge pages | tmpfs, with room for the caps, `huge=within_size`, and no swap |
| memory, CPU limit | a cgroup and a machine that can hold the tiers; no quota that would throttle a load |
| cpu | what the agent's cores can relay, from timing their hashing and coding for 0.2 s; see [Sizing](../docs/sizing.md) |
| link, disk tier | the link's speed against the disk's, which it times with up to 256 MiB; give `--link-speed` if the link does not tell |
| storage | that it answers; given a version, it reads and verifies up to 256 MiB of it |
| etcd, peers, secret | that etcd answers, has room, and lists this agent and no two at one address; that up to 32 peers let this agent in, and that no change of secret is unfinished |
| private files, state | only if they are wrong: a secret or key that readers can read; peers that a reboot would make it forget |
| load | that the version fits, and its missing bytes over the tightest of cores, link, disk and storage |

The estimate assumes that nothing else is loading, and that storage can give every reader what it gave this one. It
counts what coding saves on its sample, and leaves out what small pages cost and what cores an engine will take.

**With systemd**

The agent has no privileges. Its unit brings up `chainload-gate`, a small process that mounts [the gate](../docs/guides/first-token.md#the-fuse-mount) for it.
Either unit can be restarted under live servers. To do without early starts and that process, mask it.

A tier in another folder must belong to the user `chainload`, and lie outside `/home`, `/tmp`, `/var/tmp`, `/usr` and `/etc`, which the unit hides or makes read-only.
systemd may warn of a left-over `model-gate` after a restart. That is meant: it ends with its readers.

**On Kubernetes**

| unless you set | the chart |
| --- | --- |
| `secrets.cluster` | Makes the Secret `chainload` at the install, if there is none. With `--no-hooks`, make it yourself: its key is `secret`. |
| `domainLabels` | Takes a node's domain from [the zone and network labels](../deploy/helm/node-domain) that it has, or else calls it `default`. |
| `tiers.ram.gibibytes`, `resources.cpu` | Asks for a third of the smallest node's memory, and an eighth of its cores, up to 8. An upgrade keeps that, unless it changes which nodes are chosen. With an etcd, or where Helm sees no such node, as under Argo CD, it asks for 700 GiB and 8 cores. |
| `models` | Leaves [the declared models](../docs/guides/operating.md#keeping-models-warm) alone. Otherwise each install, upgrade and rollback applies the list, without waiting for the loads, and fails if a model is not published. `[]` ends them all. |

- Agents have a priority class above ordinary pods, since no server starts without one.
- An init container mounts the RAM tier on the host whenever it is missing, as after a reboot. An `emptyDir` would die
  with the agent's pod, and other pods could not map it.
- Two small privileged pods on each node mount [the gate](../docs/guides/first-token.md#the-fuse-mount) and the volumes. The latter may change its own labels on its own node, and before Kubernetes 1.30 nothing. With `volumes.readPods=true` it [records when an engine was ready](../docs/guides/troubleshooting.md#why-was-that-restart-slow), but every node may then read any pod in the cluster, with its environment.
- Only the agent's memory request reserves the RAM tier, and a restarted agent's usage no longer shows the tier. Let no autoscaler lower that request: the next agent would shrink the tier to fit it, and refuse larger models. A pending pod may take that room while an agent restarts, and is then preempted.
- To change the secret, edit the Kubernetes secret [in two steps](../docs/guides/upgrading.md#changing-the-secret). Agents notice by themselves.

**Upgrading and removing**

`helm upgrade` replaces the agents' and the plug-ins' pods, which harms no server, even in mid-load. It refuses `domainLabels` that no node has, and another `tiers.ram.hostPath` while volumes are on.
It also refuses to ask for more memory or CPU than some node has free, which would preempt a server, unless you set `resources.mayPreempt`.
Tools that only render the chart, as Argo CD does, skip these checks.

It leaves the gates' pods alone, so delete those afterwards. Each first stops mounting new gates, and waits up to `gate.drainSeconds` for its node's loads. It then ends
only the servers that are still inside a gate, such as one that entered the model's folder while that was arriving.

`helm uninstall` ends the chart's `models`, and evicts every version that is neither leased nor pinned, from memory and disk, so first delete the servers and unpin. A pod that still has a volume
cannot finish terminating without the plug-in. It fails unless every node's agent answers. Add `--no-hooks` to go on without those, to keep the caches, or if no node is left.
The Secret and the fleet's record stay for the next install. `kubectl delete configmaps,leases -l chainload/fleet=chainload` removes the record.

**With `chainload run`**

A volume brings neither a compile cache nor our plug-in for vLLM. For those, a pod in a `privileged` namespace can use `run`.
`example.enabled=true` adds [a vLLM deployment](../deploy/helm/chainload/templates/example-vllm.yaml) with its
compile cache. It starts once the model is whole, since a pod [cannot hold the gate's device](../docs/guides/first-token.md#if-the-mount-dies). Any reader's pod needs what it has: the socket's directory and group, and the RAM
tier at the same path as in the agent's container, with `mountPropagation: HostToContainer`. It must not run as root, who is an admin of the whole fleet. Its image needs only the wheel, which `pip wheel ./python --wheel-dir dist`
builds. The wheel's name gives the oldest glibc that it runs on: 2.34, if it was built on Debian 12.
`chainload ls` names such a reader's pod.

For `run` alone, copy `/usr/local/bin/chainload` from our image into any other. It is static, as `scripts/build-static` builds it.
So it finds users and groups only in `/etc`, and hosts only there and by DNS. It contains glibc, which is under the LGPL 2.1: if you pass it on, include

**Sizing the tiers**

Memory tiers must be on tmpfs, and the mount must be larger than the cap. Avoid the default, `/dev/shm`, in
production: it is half of RAM on a host and 64 MB in Docker, any user can fill it, and some tools clear it. Turn swap off, or add
`noswap` to the mount (Linux 6.4 and later); otherwise a "warm" model may be on disk.

**Memory limits**

- The agent's limit must cover its memory tiers, and a few GB for itself, page tables and disk write-back. With
  less, it warns at its start and lowers the tiers' caps, so a version that does not fit is refused.
- A reader's limit need not cover weights that it only maps.
- The pages outlive the agent, and so does the charge. After removing Chainload from a node by hand, empty the tier's
  directory, after `chattr -Rf -i` if a server was still running or the agent was killed.

**What has been run, and what has not**

| | checked | not run |
| --- | --- | --- |
| systemd units | by hand, with systemd 252 as a container's first process: the commands above; boot, reload, restart, stop and SIGKILL under a live server; a restart during `run --early`; that a server cannot read the secret | on a real machine; the gate's unit, though CI runs the gate with its capabilities; `CPUWeight`, `OOMScoreAdjust` and `LimitNOFILE`, which that container could not grant |
| Dockerfile | `hadolint`; its `cargo build`, on Debian 12 | `docker build`: we had no container engine |
| Helm chart and volumes | by `scripts/test-kubernetes`, on one real node of Kubernetes 1.34 with a stand-in engine and each kind of gate: an install with only a store, declared models, a move to and from etcd, the examples' pods, `subPath`s, several volumes in a pod, replacements and an upgrade in mid-load, failed loads, killed pods, a reboot, a quota, a full node, a lowered memory limit or request, and uninstalling. By hand there: the upgrade from 0.2.0. In CI: volumes without a kubelet, the strict schemas of 1.32 and 1.37, each alert, and each of the dashboard's queries | several nodes; a cloud's own labels; Argo CD; cgroup v2; GPUs and vLLM's image, also on a part; SELinux; sandboxes such as gVisor; the LeaderWorkerSet controller; the Prometheus Operator; the etcd image; Grafana itself |

**Congestion control**

On a host whose default is BBR, the connections that an agent accepts from its peers, and so all the chunks that it sends, use
CUBIC (or Reno, where CUBIC is not allowed). BBR's pacing timers are costly on a fast link, and it sends too little when
acknowledgements wait behind other chunks. All other connections, and other hosts, keep the default.
