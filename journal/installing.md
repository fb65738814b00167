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
