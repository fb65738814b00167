# Every upgrade step

[The changelog](../CHANGELOG.md) gives each release one page, with the steps that most fleets need. These are all that still held at 0.4.0, the rare ones too.

## 0.4.0

Upgrade clients that read ranges first, then all agents in one go, and then every host that runs `tag` or `gc`.

**Agents**

- **0.4.0 relays with no earlier release.** Each kind reads its own copy from storage, and fleet commands miss the other kind. Running servers notice nothing.
- **Older agents refuse tiers that 0.4.0 has used.** To go back, stop the node's servers, use empty tier and state folders, and pin again.
- **A state folder belongs to one `--node` and `--socket`.** Give each agent its own. After a rename, delete `owner` there. When you change `--state-dir` or `--socket`, move `pins.json` along.
- **`pin` is refused where a reboot would lose it.** Give the agent a `--state-dir` on a disk, or `--allow-volatile-pins`.
- **The RAM tier defaults to a quarter of a container's memory limit,** and the disk tier leaves 15% of its file system free. Give `--ram-size` for more.
- **A version loads only under a name that a store has recorded for it.** A name that neither the node nor a peer has seen waits while the store is down.
- **Versions that outnumber `--storage-readers` take turns,** for up to 8 s. Raise it if hundreds of adapters must all be read at once.
- **`doctor` warns of idle fast network cards,** so `doctor --strict` may newly fail. Name them in `--interfaces`.
- **The log target `chainload_relay` is split:** add `chainload_origin`, `chainload_transport` and `chainload_traffic` to a `--log-level` that names it.

**Fleet commands**

- **`pin`, `unpin`, `evict` and `prefetch` succeed once they are recorded and the registered nodes have obeyed.** Absent and new nodes obey when they join. A node that refuses never acts later, so repeat `evict` once its readers have stopped.
  `forget` with `--nodes`, `--domains` or `--select` now does nothing. `status --json` has `stopped` for every absent node, and no `away`.
- **They, and `prefetch --cancel`, need a registry that takes writes.** Absent nodes catch up only with `--secret-file`, so add one beside TLS. A `--lifetime` counts only while some agent runs.
- **Exit code 74 means that the outcome is unknown,** where `pin`, `unpin`, `tag`, `untag` and unconfirmed fleet commands gave 1 or 69. Run the command again.

**Readers**

- **`run hf://…` starts its own agent** if it has no store, socket or `/run/chainload`. To wait for the node's agent, give `--socket`. With a store, it copies an unpublished name there, where it exited with 66.
  The command's `HF_HUB_CACHE` is a temporary view of your cache.
- **A lease is held by ancestry or by a descriptor.** `$PPID` of `run`'s command is now a `lease-keeper`. `ulimit -Sx unlimited` gives up no lease, so start such a process outside `run`. Restart any daemon that 0.2.0's `run` left.
  In Python, give a `subprocess` that may outlast you `pass_fds=[model.fileno()]`, or let it `open` the model. `whole_process` does nothing, and Rust's `LoadOptions::whole_process` and `Lease::is_tied` are gone: keep the lock's descriptor.
- **An early start, and a version that is spread over two tiers, need io_uring.** Docker's default seccomp profile and `RuntimeDefault` forbid it. Such a reader waits for the whole version, and is refused a spread one: see [the remedies](../docs/guides/first-token.md#if-the-mount-dies).
  Rebuild images that have 0.3.0's client, which does not wait. A FUSE mount that 0.3.0 started gives neither to new `run` and Python readers.
- **Files are immutable before their first reader,** and readers of a whole version then make no check at exit. To delete a tier within a second of a reader, stop its agent with SIGTERM or run `chattr -Rf -i`.
- **Ranges and tensors are copied into the reader,** so allow for them in its memory limit. The socket's `open` gives only whole files, and 0.3.0's clients of ranges get `bad_request`.
- **A file's date comes from its version.** Caches that go by dates are built once more.
- **A volume takes a tag or URL only with `wholeReplica: "true"`.** Add that to pods that serve alone, or give a digest. Running pods keep their version. The chart's admission policy for replicas is gone.

**Stores**

- **`gc` deletes only what Chainload wrote,** so `--delete-files` covers only uploads. For checkpoints that were published in place, [delete the paths that it lists](../docs/guides/removing.md#a-versions-files). A freed version's record and manifest stay.
- **`gc` frees nothing for one grace period after this upgrade.** Beside an agent with no registry, give it `--single-agent` if that is the only server.
- **Only `tag` and `untag` move a tag.** Once 0.4.0 has moved one, earlier releases get an error for it, an earlier `gc` refuses to run, and any other write of `.chainload/tags/NAME@TAG` fails `resolve` until the next `tag`.
  Scripts that read that file must call `resolve`, and access rules for it must cover `NAME@TAG*`. If `resolve` says that a tag is in doubt, tag it again.
- **The first move of an old tag appends a note to that file.** If it may not, or the bucket has no conditional writes, it exits with 2: add `#` to the file's end, and repeat it.
- **`tag` checks the files,** and exits with 77 if it may not read them. It reads an earlier release's version whole, so publish large ones again once.
- **`publish` and `tag` refuse a truncated pickle or MessagePack file, and an index that names an absent tensor.** `--allow-incomplete` waives this, and the check above.
- **Manifests, records and attributes are as private as the files.** `chmod` those that earlier releases wrote. Give [`--manifests-guarded`](../docs/concepts/security.md#keeping-a-private-model-private) where `publish` warns, and for a gated model in a bucket or with agents of another user.
  `versions` and `gc` leave out other users' private versions, with a warning.
- **`publish --pack` and `--base` need [`--packs-guarded`](../docs/concepts/security.md#keeping-a-private-model-private) in every store.**
- **A short digest needs a bucket that lists by prefix.** On S3 Express, give the whole digest.

**Also**

- A container with no fixed host name needs `--node`, since its state directory keeps the name.
- If a node went back from 0.3.0 to an earlier build, start 0.3.0 on it once more, so that it learns of the pins and uses since.
- Once all agents are upgraded, you can delete etcd's `/chainload/roster/`, `/chainload/lives/` and the `recent` keys that end in `known`.
- Chart values that name an etcd keep their sizes. Under Argo CD, set `tiers.ram.gibibytes`.

## 0.3.0

**Agents**

- **Agents encrypt,** which [takes cores](../docs/sizing.md), with a cipher that FIPS 140 does not approve. On a trusted network, give every agent `--encrypt false`. `--trust-proxy` works only with that.
- **Pins move to `--state-dir`.** For an agent's first start, have every tier that it has used on and mounted. If one comes later, repeat any `unpin` or `evict` given meanwhile. Each disk copy is read through once.
- **Memory tiers are capped** by the cgroup or `--reserved-memory`, so allow 2 GiB beyond their sum. Only `--tier accel` promotes a version, and spreading one over both tiers needs the FUSE mount.
- **An agent that remembers no peers waits 30 s for its registry.** Allow for that in `--timeout`, or give a lone agent no registry.
- **Credentials that were ignored are used or refused.** An AWS profile comes before a role, and partial credentials or a missing token file are errors: unset what the error names. Agents need `--sources` to log in to a hub or registry.
- **These are refused:** a size such as `40Mb`, an unknown `--log-level`, and a secret file in UTF-16 or with `also` inside a line. Remove a byte-order mark first, by changing the secret.
- **`--max-storage-rate` is for the whole fleet,** even with `--cross-domain false`. Label scraped agents `chainload="agent"` for the alerts, and take a new etcd snapshot.

**Readers**

- **`run` stays as its command's parent.** Send SIGSTOP to the process group, and give a `Type=notify` unit `NotifyAccess=all`. In a JSON argument, write a literal `{}` as `{{}}`.
- **`run --early` needs [the FUSE mount](../docs/guides/first-token.md#the-fuse-mount).** Install both systemd units or upgrade the chart, give readers `HostToContainer` propagation, and rebuild engines' images. Your own client must send `knows_gate`, and `wait` before it opens a file.
  Opening a late file waits, with no signal handler running, so set `--timeout`. Files in the mount take no hard links.
- **Upgrade the Python package with the agents.** Code that waits for a file of a failed early load is killed: to handle that, call `wait_for` first. `timeout` bounds the whole load. Close the model before you exit, or your forks keep its lease.
- **A reader whose files change is ended,** with 65, so copy a model before you edit it. [A client can opt out](../docs/concepts/tiers.md#under-a-running-reader). Run `chattr -Rf -i` on a tier before you delete it.
- **A reader's path has the model's name.** If clients name a vLLM model by its old path, give that as `--served-model-name`. Rebuild compile caches, and raise `--compile-cache-wait` where a `run` only copies one.
- **Rust:** match `Reply::Versions` with `..`, and give `TensorPlace` a `version`. Use `Client::for_others` if your leases end independently.
- **vLLM's plug-in refuses** a checkpoint that lacks a tensor, a rank without the plug-in, and a release that it cannot check, unless `CHAINLOAD_ALLOW_UNCHECKED=1`. For text from a checkpoint with no vision tower, give `--language-model-only`.
  Replace a copy of `examples/live_swap.py`, which could mix versions, with `chainload.vllm.swap`. Upgrade the package for `vllm preload` and its engines together.

**Commands and the chart**

- **`publish` and `tag` refuse [an unfinished checkpoint](../docs/reference/stores.md#unfinished-checkpoints),** and `publish` an image with `..` in a path. Uploads are as private as their originals, so let agents read those first, or give `--uploads-guarded`.
  On a mount with no POSIX ACLs, publishers need a common group or umask 022, or they get 77.
- **A replaced rollout does not return by itself.** `prefetch` exits with 65, and prints the command that goes back. `status --json` has `previous` in place of `replaces`. `--lifetime` is a minimum, and emptying etcd ends nothing: use `--cancel`, without `--tier`.
- **`evict` and `ls --fleet` fail while a node's disk tier is away.** If it has gone for good, run `chainload forget` there. Repeat an `evict` that fails because files remain. A staged disk copy keeps its room for a day unless you evict it.
- **Exit codes:** 77 (`Denied`) for a load that storage denies, 73 for one that only its own pin or lease keeps out, and 66 for `resolve` of an unpublished digest. `versions` exits with 1 for a damaged entry, and `prefetch --detach` for a target that matches nothing.
  `--fleet` is refused while `CHAINLOAD_SELECT` is set, and the socket refuses an unknown key in `targets`.
- **The chart adds privileged pods,** which need 0.2 cores and 128 MiB on each node; see `volumes.enabled` and `resources.mayPreempt`. Upgrade with `--reset-then-reuse-values`. Node labels need Kubernetes 1.30.
  `helm uninstall` evicts what is unused, unless `evictOnUninstall=false` or `--no-hooks`.

## 0.2.0

- **If you followed the systemd install, change the cluster secret,** since servers could read it. Install the new one with `-m 400 -o chainload`, and the new unit too.
- **A restarted agent hashes what is in memory** before new readers get it, and refuses calls to an address that it neither advertises nor listens at.
- **The chart** requests 8 cores, up from 2, and its example server runs as `example.user`, and not as root.
- **Commands fail where they cannot confirm their result,** and [some exit codes changed](releases-in-full.md#020-2027-01-06). `publish .` starts at the current folder.
- **These are refused:** an unusable certificate, credentials in an etcd URL, a `--socket-mode` outside 600 to 777, a `config` key in the config file, a tier's path that is not UTF-8, and `prefetch --cancel` with `--domains` or `--nodes`.
  So are an ambiguous path, a link under `--upload`, [unclear OCI layers](../docs/reference/sources.md#oci-registries), a version of over 262,144 files or 64 levels, and rollouts of over 1 MB in all.
- **A client in a user namespace** needs `CHAINLOAD_AGENT_UID` for an unmapped user's agent in a shared folder.
- **A bucket's folder markers are left out, and an OCI config with a title is taken,** so publishing those again gives another version.
