# 0.2.0 and 0.3.0, change by change

This is the changelog as 0.3.0 shipped it, with each fix and each change of format. At 11,000 words it hid the upgrade steps, and some of those undid earlier ones.
[The changelog](../CHANGELOG.md) now has only net changes, and the steps that still hold.

## 0.3.0

### Before you upgrade

- **Upgrade all agents in one go.** The protocol between them is 10, and 0.2.0's is 8. The two kinds refuse each other and say so. Each still loads, and running servers notice nothing.
- **Agents now encrypt,** which [takes cores](../docs/sizing.md). On a [trusted network](../docs/concepts/security.md), give every agent `--encrypt false` to do without. `--trust-proxy` is still accepted, and takes effect only with that flag.
- **`publish` and `tag` exit with 65 for a checkpoint that is [plainly unfinished](../docs/reference/stores.md),** and `tag` also for a version whose files are gone.
  Where a part is meant, add `--allow-incomplete`. A login for `tag` must be able to read and write `.chainload/tags/NAME@TAG*`.
- **`publish --upload` keeps private files private.** If agents run as another user, let them read the originals and their folder before you upload.
- **`run` always stays as its command's parent,** so the command has another process id. Send SIGSTOP to the process group. A systemd unit with `Type=notify` needs `NotifyAccess=all`.
- **If you copied `examples/live_swap.py`, call `chainload.vllm.swap` instead.** The old example could serve a mix of two versions. The new function
  refuses [what has not been tested](../docs/guides/engines.md), which includes every GPU; restart those servers on the new version.
- **A vLLM with [the plug-in](../docs/guides/engines.md) refuses a checkpoint that lacks a tensor,** which it used to serve from unwritten memory. Publish a whole checkpoint.
- **A replaced rollout no longer returns by itself** if the new version proves spoilt. `prefetch` exits with 65, and prints the command that goes back: have your script run it.
  In `status --json`, a rollout has `previous`, the version that it replaced, in place of `replaces`. Live rollouts carry over.
- **`prefetch --lifetime` means "at least".** A restart of etcd, a new leader, or with `--registry-dir` a reboot, starts it afresh. Use `--cancel` where a rollout must end on time.
- **`pin`, `unpin` and `evict` now fail for an agent that was stopped too, and `evict` however long it has been away,** and with `--registry-dir` too. Repeat them once it is back, and have the script that removes or renames a node run
  [`chainload forget --nodes NAME`](../docs/concepts/registry.md). An agent that has only ever run 0.2.0 still counts for just 10 minutes. Listings only name a stopped agent, and so does `prefetch`, after waiting up to a minute.
- **A login that was ignored is now used or refused.** A profile in `~/.aws`, the default one too, comes before a container's or instance's role. Half a login, or
  [one that we cannot make](../docs/reference/stores.md), stops the command. To go on as the machine, unset what the error names.
- **Upgrade the Python package together with the agents.** It no longer patches `open` and `stat`, or installs a `.pth` file. If a load fails after
  `open(early=True)`, a worker or native code that waits for a file is now [killed with its parent](../python/README.md), where it got `WeightsLost`.
  To handle that failure yourself, call `wait_for` first. Under the new `run --early`, the waits of 0.2.0's package end too soon, and opening the file waits instead.
- **Rebuild engines' images to keep their early start.** 0.2.0's `run --early`, Python package and Rust client would not notice a failed load behind the gate, so a new agent has them wait for the whole version.
  A client of your own should [send `knows_gate`](../docs/reference/socket-protocol.md) with `early`, and ask `wait` before it opens a file, since a late one now shows.
- **`run --early` needs [the gate](../docs/guides/first-token.md),** and without one waits for the whole version. Install both systemd units, or upgrade the chart, and give readers' pods
  `mountPropagation: HostToContainer` on the tier. Opening a late file now waits, where it gave ENOENT, and no signal handler runs in that thread meanwhile: bound the wait with `--timeout`. No hard link can be made to a file in the gate, so make a symbolic one. A reader of a spread version needs the same propagation.
- **A reader whose files are written or rot is ended,** and `run` exits with 65. A server that edits its model's folder must copy it first. In Python, `end_if_spoilt=False` leaves that to `Model.check()`; in Rust, `Client::checking_itself` leaves it to `Lease::check`.
- **A version that has readers is immutable,** where the agent or its gate may set that flag. Run `chattr -Rf -i` on such a tier before you delete it.
- **Pins move to [one file in `--state-dir`](../docs/concepts/tiers.md),** so give each agent one that lasts and that it can write. For its first start, have every tier that it has used
  on and mounted: its pins, unpins and evictions then carry over. A tier that comes later still brings its pins, and its copies, so repeat any `unpin` or `evict` given before it came.
  After a rollback to 0.2.0, pin again; after the next upgrade, repeat any `unpin` given meanwhile. There is no rollback to earlier builds.
- **`evict` fails while a disk tier that the node has used is off or not mounted.** If that disk has gone for good, run `chainload forget` on the node.
- **A version is [spread over both memory tiers](../docs/concepts/tiers.md) only if it fits neither, and only on a node with a gate.** Elsewhere it waits, or exits with 73. Make one tier large enough for it.
- **Only `--tier accel` promotes a version from RAM,** and it waits for that copy even under `--early`. Without the flag, the version is served from RAM, at the same path.
  Add it to each `run` or `prefetch` that needs the accelerator.
- **A reader's path now [holds the model's name](../docs/concepts/tiers.md).** The old path still leads to the same files. If clients name a vLLM model by that path, give it as `--served-model-name`.
  Build a compile cache again if it was built without `--early`, since its key has the path, or if it needs its files' times.
- **An agent that remembers no peers waits 30 s for its registry,** where it waited 3 or 15, before it loads alone. Cached versions do not wait. Allow for that in `--timeout`, or give a lone agent no registry.
- **A compile cache's copy is waited for only until `--compile-cache-wait`.** If a `run` only copies a cache to a slow disk, as in an init container, raise that wait.
- **The chart adds a privileged pod for volumes to each node,** unless `volumes.enabled=false`. `helm uninstall` now evicts what is neither leased nor pinned, from the disk too, unless `evictOnUninstall=false`.
  To keep your values through this upgrade, give `--reset-then-reuse-values`, and not `--reuse-values`.
  That pod and the gate's need 0.2 cores and 128 MiB in all. The chart refuses an upgrade for which some node has no room, unless `resources.mayPreempt=true`.
- **`versions` exits with 1 if a damaged tag or record is missing from its list,** which it still prints. Mend or delete the file that it names.
- **An agent lowers its memory tiers' caps to what its cgroup allows,** or to `--reserved-memory`, which the chart sets to its pod's request, and warns. To keep them, give it 2 GiB more than their sum.

### Also if you have the build 55530738

Its agents and these speak protocol 9 to each other, so upgrade them in any order.

**Nodes and the fleet**

- Before a rollback to 55530738, end the readers of parts, or tag their versions, and pin parts again afterwards. It does not see a part that this release has loaded.
- A size such as `40Mb`, and an unknown `--log-level`, are refused. Write `5MB`, and `warn`.
- A machine that is replaced under the same `--node` at another address, or an agent that changes both socket and address, now counts until `chainload forget --nodes NAME`.
- `prefetch --detach` exits with 1 if a name or selector matches no node. The rollout is still recorded.
- Emptying etcd no longer ends rollouts or forgets nodes. Use `prefetch --cancel` and `forget`.
- Remove a byte-order mark from the secret file, by a change of secret, before the upgrade. A file in UTF-16, or with the word `also` inside a line, is refused.
- Each copy on disk is read through once after the upgrade, and counts as staged only then. It serves meanwhile.
- A backup of the disk tier no longer brings back an evicted version, even under a running agent.
- A load that only its own version's pin keeps out now exits with 73, where it queued until `unpin`. Unpin first, or raise the tier's size. So does a Python load that only its process's own leases keep out.
- No reader's backup displaces a copy that a prefetch has staged on disk. `evict` a staged copy that you no longer want, or it keeps its room for a day.
- `evict` now fails while the version's files remain, as when `chainload gate` is down or freeing takes over 15 s. Repeat it.
- Take a new snapshot of etcd after upgrading. Before you move a node between an etcd and a copy of it, delete `registry` in its state folder, or it brings its rollouts and cancellations along.
- Restore only a node's disk tier from a backup, and its state folder only if that is lost.
- `--fleet` is refused while `CHAINLOAD_SELECT` is exported: give `--select`. `run` refuses a JSON argument with a bare `{}`: write `{{}}`.
- `pin`, `unpin` and `prefetch` now fail for an absent node however long it has been away, as `evict` does. Run `chainload forget --nodes NAME` when you remove a node, or give `--at-least`.
- On a mount with no POSIX ACLs, a publisher who cannot keep a private entry's owner or group gets 77, and not a warning. Share one group, or use umask 022.
- Install the new `chainload-gate.service`, which may enter mount namespaces.
- `prefetch --cancel` refuses the flag `--tier`, which it ignored: leave it out. A replacing `prefetch` whose file is missing exits with 65, and not 1.
- If you divided `--max-storage-rate` by the number of domains because of `--cross-domain false`, give the whole rate once every agent is upgraded.
- A reader that needs the room of idle immutable files exits with 1 once `chainload gate` has been away for 30 s of its wait, where it queued. Start the service, and repeat the load.
- `ls --fleet`, or with another scope, exits with 1 while a node's disk tier is off or its list of pins is lost. Mend that, run `chainload forget` there, or give `--at-least`.
- A `prefetch` that would replace a rollout is refused unless storage confirms each of its files within 90 s. Repeat it, or cancel the earlier one first.
- Label agents `chainload="agent"` in your own scrape configuration, as the chart does, so that `ChainloadAgentDown` covers one that has never been up.

**`gc`**

- `gc` neither retires nor frees while any known node is away, however long, or cannot vouch for its pins or tiers, as no earlier agent can. Finish the upgrade, `chainload forget` dead nodes, or give `--at-least`.
- Upgrade whatever runs `gc` first, and then publishers: an earlier `publish` leaves no confirmation, and overwrites a record's first date.
- `gc` keeps what a published URL stands for. `gc --dry-run` names the URLs, and `chainload untag URL` removes one.
- If a kept version may have a going one's bytes at a hub or registry, `gc --delete-files` must be able to read that source. Give it the login.
- A tag that names no published version now fails `versions` and `gc`. `untag` it.
- `gc --delete-files` fails for a version whose files lie in two stores, one inside the other.
- `gc --json` has two more reasons, `url` and `doubt`. FOLDER in `gc`'s table lists every place, joined by commas.
- The store gains `versions/NAME@DIGEST.published-*` and `.restored-*`, `origins/HASH@url`, and a record's `confirmations` and `first_published_unix_seconds`. Earlier builds ignore them.
- Without `--delete-files`, `gc` leaves an uploaded version retired. Give that flag to free it.
- After a rollback and a second upgrade, `gc` keeps every version for one more grace. An agent leaves an empty `SOCKET.new` beside its socket for that; do not delete it.

**Publishing and tags**

- In a bucket, `--pack` and `--base` need `--packs-guarded`. Give it once [the policy covers `.chainload/packs/`](../docs/concepts/security.md), or if the model is no secret.
- A pack or an upload of files behind an ACL that denies, or a pack of a source that needs a login, is now its owner's alone. Pack those again, and let agents read the result.
- `resolve` of a whole digest now asks the store, and exits with 66 if it is not published.
- An image with `..` in a path is refused. Build it again without.
- Agents that read a private or gated model at its hub or registry need `--sources`, such as `--sources hf://meta-llama`. They then read no other source. Set it before you upgrade.
- In a directory too, give `--packs-guarded` with `--pack` and `--base` if agents or a web server run as another user than the publisher. Without it only the publisher can read a new pack or difference, and others read the files.
- `--upload` of a private model or folder into a bucket needs `--uploads-guarded`. In a directory, so does a copy from a private source that other users are to read.
- On a mount that keeps no modes, such as a bucket's, `--upload` of a private model needs `--uploads-guarded`, and `--pack` and `--base` may need `--packs-guarded`.
- A `load` no longer takes a cached digest under a name that it was not published under. Publish it under that name.
- If agents read uploads of mode 640 through the store's setgid group or default ACL, give `--uploads-guarded`.
- Blank or malformed keys in an AWS profile, the default one too, are refused. To use the machine's role, remove them.
- `AWS_PROFILE=default` needs such a profile, and a web identity's, a container's or Azure's token file must exist when the agent starts. Otherwise unset the variable.

**Readers and clients**

- Rebuild engines' images to keep their early start. An agent cannot tell that build's clients from 0.2.0's, which miss a dead gate, so both wait for the whole version.
- A Rust reader that is ended for a spoilt file or a lost gate runs no exit handlers. Use `Client::checking_itself` to end it yourself.
- In Python, the `timeout` of `open(early=True)` bounds the whole load, so make it long enough for the weights. With no gate, a path waits for the whole version before it becomes text. To read one file early there, use `path.open()` in place of `open(path)`.
- A part that is spread over both memory tiers now needs a gate that its reader can see, as a spread version does.
- Python: call `list_tensors` for each version. Another version's `TensorPlace` now raises `BadRequest`.
- Socket clients: an unknown key in `targets` is now a `bad_request`.
- A part's path or pattern of over 4,096 bytes is refused.
- A load that storage denies exits with 77, and raises `Denied` in Python, where it gave 65. Scripts that retry on a code need the new one.
- Rust: a program that builds a `TensorPlace` itself adds `version: None`, and one that matches `Reply::Versions` adds `..`. One whose leases on parts of a version end independently, and that wants its loads to queue behind them, uses `Client::for_others`.
- Python: what a reader starts after `open` is ended with it for a spoilt file, and keeps the lease if the reader exits with the model open. Close the model to end the lease.
- A child of `run` that gives up its lease with `ulimit -Sx unlimited` must not also change its user or groups.
- Python: a server that starts its successor must close its model before it exits, or the successor keeps that version leased.

**vLLM**

- vLLM no longer starts on a Chainload model if one of the plug-in's guards does not fit its release, or if another rank lacks the plug-in or reads a copy of the files. Install the package on every node and upgrade a replica's nodes together, or set `CHAINLOAD_ALLOW_UNCHECKED=1`.
- Under `--adapters`, an adapter that vLLM would apply only in part, or that holds NaN, gets 400. Add its layers to vLLM's `--lora-target-modules`, or mend it. The server's log names the layer.
- Under `--follow` and `--adapters`, a server whose worker dies exits with 1 or 65, where it gave 0.
- `--split` refuses a version whose tokenizer or settings count as weights, by their size or ending. Start it without that flag.
- An engine with a quantised KV cache takes its weights first, even if it has a proof.
- Under `--adapters`, an adapter for all linear layers of a model with latent attention (DeepSeek, Kimi) now gets 400. Train it without `kv_b_proj`, or merge it.
- vLLM no longer starts on a Chainload model with `tensorizer`, `modelexpress`, `model_share`, another plug-in's loader, or a `vllm preload` that a peer seeds. With `sharded_state` or `ipc_cache`, adapters get 400. Use the default loader, or set `CHAINLOAD_ALLOW_UNCHECKED=1`.
- To serve text from a multimodal checkpoint that lacks its tower, give vLLM `--language-model-only`.

**Kubernetes**

- Upgrade a node's agent with its volume plug-in: the plug-in refuses an older agent's part, and restarts a pod whose part is in mid-load.
- Every volume has a guard, so the plug-in needs each pod's cgroup under `--cgroup-dir`.
- `helm uninstall` now fails if an agent does not answer. Add `--no-hooks` to go on without it.
- On Kubernetes 1.28 and 1.29, nodes no longer get `model.` and `version.` labels. Remove the old ones, or move to 1.30.
- From Kubernetes 1.30 on, a LeaderWorkerSet of several pods gets no new pod whose volume or claim names a tag, and nor does a pod group of Kueue or the coscheduling plug-in. Give it `NAME@DIGEST` before you upgrade the chart.

### Formats and protocols

Manifests, and whole copies on disk, keep their formats.

| where | what changed | 0.2.0 |
| --- | --- | --- |
| between agents | Protocol 10, and 9 with the build 55530738 | is refused |
| packs and differences | [`floats-1`](../docs/reference/stores.md) and [`difference-1`](../docs/guides/differences.md), under `.chainload/packs/` | reads the version's files |
| tags | Each move is a numbered file, `NAME@TAG@N`. The tag's own file has that number in white space after the digest. | reads and sets tags, but takes a removed one for damaged |
| [the rest of the store](../docs/reference/stores.md) | A record has `packs` and `retired_unix_seconds`. The folders `attributes/`, `origins/` and `sweeps/` are new. | ignores them |
| etcd and `--registry-dir` | `fleet` holds the fleet's id. [A rollout](../docs/concepts/registry.md) has one key for each name, tier and set of targets, and `previous`, `only` and `needs`. | stages the whole version, and ignores `--select` |
| tiers | A copy that has only parts has `record-of-parts` in place of `record`. On disk, `staged.*` says which of its files are staged. | drops a part once its lease ends |
| `--state-dir` | Pins move to `pins.json`, and a stamp `folder.*` replaces their files in each tier. `loads.json` holds past loads, and `uses.json` and its copies each version's last use. | ignores these files |

### Added

- `run --only GLOB` [loads part of a version](../docs/guides/parts.md), even of one that is too large for the node. The Rust and Python clients also take tensors and ranges.
- A trainer can [`publish`, `prefetch` and `tag` from Python](../python/README.md).
- Under `run --split`, each rank of a vLLM replica [finds and loads just what it reads](../docs/guides/parts.md). With or without that, the plug-in ends a replica whose ranks have different versions.
- Under `run --early`, vLLM warms up during the transfer and [takes its weights last](../docs/guides/weights-last.md), where that is proven. `python -m chainload.vllm.prove` proves it for your model and hardware.
- With `run --follow`, a live `vllm serve` [follows a tag](../docs/guides/following.md), and `status` shows what it serves. With `run --adapters`, its requests [load LoRA adapters](../docs/guides/following.md) by `NAME@DIGEST`.
- `run` and `prefetch` take `NAME:TAG`, or the `hf://` or `oci://` URL that was published, and print the exact version.
- `publish --upload` [copies a model from a hub or a registry](../docs/reference/sources.md) into the store, and unpacks compressed layers. Ollama's layers get names.
- `--compile-cache` may be repeated, as `VERSION=DIR`. Copies keep their files' times, are made while the model loads, and never hold it up beyond `--compile-cache-wait`.
  If the agent fails during that wait, `run` verifies the model itself and starts the command.
- On Kubernetes, a `restricted` pod with a stock image gets [a model as a volume](../docs/start/deploying.md), and boots while the weights arrive.
  Nodes are labelled with what they hold. A volume's `only`, and `prefetch --only`, take a part of a version.
- Releases have a static binary too, and the image's is static. Both contain glibc, which is under the LGPL.
- `run --early` is safe for any program, such as llama.cpp or a shell script. `chainload gate` mounts for an agent that has no privileges.
- Stores take AWS's profiles, every form of a container's login, `AWS_CA_BUNDLE`, and Google's federated and impersonated logins. Registries take Podman's logins
  and `DOCKER_AUTH_CONFIG`. A denial and `doctor` say which login was used, and an agent's loads share one.
- [`gc`](../docs/guides/removing.md) retires the versions in a store that nothing needs, and frees them days later. `untag` removes a tag, and `tag-history` lists its moves.
- `chainload forget` gives up nodes that have left the fleet, a disk that has left a node, or a lost list of pins.
- Fleet commands can [succeed with a share](../docs/guides/operating.md) of the nodes, by `--at-least 99%`, and `--select` nodes by their agents' `--labels`.
- `chainload history` [shows the last restart](../docs/guides/operating.md), names its slowest servers and why, and draws a timeline. `run --ready-url` adds when each engine was ready.
- `publish --base VERSION` also keeps a checkpoint's [difference](../docs/guides/differences.md) from an earlier one. Nodes that hold that one fetch only the difference, which is about 1% for a step of training.
- `publish --pack` also keeps a [coded copy](../docs/reference/stores.md) in the store, from which loads of BF16 read a third less.

### Changed

- On 8 to 32 cores, [an encrypted hop](../docs/sizing.md) is 1.8 to 2.2 times as fast as it was with TLS, and a restore from the page cache over twice as fast. [The cipher](../docs/concepts/security.md) is AEGIS, with certificates too, and FIPS 140 does not approve it. A relay sends on the coding that it received from a peer or a pack, and counts that in `chainload_forwarded_bytes_total`.
- A node whose cached file has been deleted or cut short stops offering it as soon as a peer asks for it.
- Where the network limits each connection, an agent opens up to 128 to one peer.
- A bucket whose answers jitter now fills the links, and a read that takes seconds is [made by a second domain too](../docs/reference/stores.md), for at most 2% more reads. A node may have 512 reads in flight, where it had 64.
- A version costs work only on the agents that want it, hold it, plan it or lend to it, so hundreds of adapters no longer slow a restart down. Versions share their control connections to a peer.
- Peers that have a version only on disk feed a load together, and an agent remembers its link's peak rate in `--state-dir`.
- A rack that cannot reach the planner's is fed by those that it can reach, and a call to a peer that gets no answer is tried from other ports.
- When several versions load at once, those that the most nodes want get most of `--storage-readers`, and more of `--max-storage-rate`.
- One node reads storage on as many cores as it can use, where it stopped at four. A lookup in storage that gets no answer is sent again on another connection.
- `cargo build --release` uses every core. The image and the released binaries are built with `--profile dist`.

### Fixed

Each id has a file in [journal/bugs](bugs/README.md).

**The store**

- `gc` acts only on a fresh and whole survey of the store and the fleet, and in doubt neither retires nor frees (A1, A4 to A6, A11, A15).
  It deletes only the files that it hashed and that its dry run names, and stops at one that has changed (A7, A10, A13, A14).
- `gc` undoes no `publish`, pack or `tag`, and neither an archived step nor a slow clock displaces the newest version (A2, A8, A9, A12, A18).
  Prefetches and pins count as uses, which outlast an upgrade, a full disk and a clock that is put right (A3, A17).
- `gc` clears a store that is out of space or inodes, and forgets no upload. Agents do not blame storage for a freed difference, and a second `--base` breaks no chain (A16, A19, A22, M7).
- A merged or refilled store, a second login, a denied read or a caching mount undoes no confirmed `tag` or published URL. A refused `tag` changes nothing, and `tag-history` is true (B4 to B7, B12).
- Packs and uploads are no more open than their files, a replaced entry keeps its readers, and an agent uses its logins only within `--sources` (B1, B2, L7f, L7g, B10).
- `publish`, `tag` and `resolve` vouch only for what will load, and neither a failed log nor a crowded layer or header aborts them. A node refuses a cached digest under a wrong name (B3, B8, B9, B11, B13, B16, B17, B24).
- More sound buckets, mounts and tars are accepted, and unclear tars are refused. A bucket's key that is refused is renewed (B7c, B15, B18).
- `gc` loses no use to a node's new name, or to a shared, moved, read-only or hung state folder. It keeps a tagged version's last sound copy (A17c to A17f, A21).
- A broken profile stops the command. An upload keeps to about 1 GB of memory, and waits out an outage between its steps (B21 to B23).

**Readers, leases and pods**

- A part's folder has plain files, so copies, binds and a `subPath` are right (C1, V1).
- A daemon keeps its lease under a nested `run`, `su` or a hard limit on locks, and after its launcher has ended. It can give the lease up (C2).
- `run`, its daemons, Rust and Python all end a reader whose file is spoilt, whose path is replaced or whose gate is dead, with what it has started. With no agent, a reader hashes its files as it ends, even by `process::exit` or `os._exit` (C5, C6, C8, C9, C21 to C25).
- A `chainload gate` that is down, frozen or draining costs no reader its files, leaves none mutable, and holds up no start or exit (C3, C7, D12 to D14, V9).
- Clients refuse another version's tensor place, and a write to a tensor does not reach the next caller. A mistyped key in `targets` no longer commands the whole fleet (C26 to C29).
- Python's early readers never take a late file for absent, keep their timeout, and are watched after a fork. `publish` and `prefetch` log all warnings (E9, E13, E16).
- A volume keeps its room, its lease and a guard for life, ends only its own containers, and neither deadlocks nor shows another model (V2 to V5, V7, V8, V10, V11, Q1).
- `helm uninstall` no longer succeeds without evicting, and `helm upgrade` refuses to move the RAM tier under volumes or to add pods that would preempt.
  Each name of a version gets a label, and before Kubernetes 1.30 the plug-in has no rights on nodes (V9a, V9b, V12 to V14).
- `--compile-cache` does not hang on a FUSE home, and `CancelOnDrop` ends a load that is still connecting (H39a, H37c).

**vLLM**

- A NaN from a diverged version, adapter or request no longer reaches other answers through the KV cache or a shared batch (E1, E4).
- All ranks of a server have one version, data-parallel ones too, and the plug-in's guards work behind mounts. A guard that cannot check refuses (E2, E3).
- Quantised, multimodal and pooling models are refused too if their checkpoint lacks a tensor (E8).
- An adapter is applied whole or refused, a scored prompt gets its own adapter, and a refusal harms no other request. `--split` picks a plain start's tokenizer (E5 to E7, E11).
- Followers exit with a failure when spoilt, make room for each other, finish their requests if stopped while staging, and stay in `status` (E10, E12, E14, E15).

**One node**

- A node keeps what it needs: staged copies, pinned parts, a newer rollout, and the source of a promotion, a part or a difference. After a rollback the bad version is evicted first (F2, D1 to D3, D6, M3).
- A load or rollout no longer waits for ever for its own version, its own lease or a small lease, and an early reader is not left in an old copy (D6b, D7, D8, D11).
- `evict` succeeds only if the files have gone, with their difference. Neither a gate, a lowered cap nor a slow removal leaves a tier above its cap, and a failed rise takes no leased file (D4, D5, W14c, C4).
- Long names and requests no longer freeze the agent, keep others out or flood the log (D9, D10, D15). A disk that failed as the agent started is used once it works (D16).
- A backup keeps the room that it made, spares a fine-tune's base, and writes a leased part when the whole does not fit. No eviction waits for a hung disk (Q9, L14h, D21, D22).
- A prefetch yields to a reader even while another part of it loads, and a staged part of empty files needs no storage (D24, T4f).
- A load waits for a store that is unmounted, and for room for its manifest. A clock that is set back costs no version its place, and a hung `--registry-dir` stops no start (T12f, S13b, L6g, R11a).

**Pins, rollouts and reports**

- A change of rollouts acts at most once, and is saved before it is confirmed. Agents put back the nodes, `forget`s and rollouts that the registry loses, and a restore revives no ended rollout (F1, F5, F10, F12).
- No clone, neighbour's disk, old command or rollback ends a pin. A restored disk undoes no `unpin` or `evict`, and counts as staged only once verified (F3, F4, F6, F9, F15).
- Targets check a command's caller and selector. `prefetch` refuses what no target can place, fails for no target, and ends if labels are unknown (F7, F8, F11, F13, F14).
- A near miss in the secret file no longer splits the fleet, and an unclear setting is refused (F16, M4).
- `history`, `status`, `doctor` and the alerts show a server that waits for its tag or keeps failing, a disk that is off or full, and an unused state folder. They count no byte twice, and no node of another fleet (M1 to M3, M9, M10).
- `pin` checks a version's name, fleet commands take a withdrawn version's short digest, and a rollout to `z` replaces one to `z/`. Neither a stalled reader, a late or hung disk nor a passing refusal stops a rollout (F17 to F19, F21, F22).
- A listing calls no healthy node silent beside hundreds of silent ones. `ls` counts a chunk once, and says when a node may hold more. `storage_failing` falls once storage is mended, and `doctor` fails a login that may only read etcd (T5d, T5e, D23, F20, M11).

**The relay**

- In a restart with faults, healthy nodes no longer wait for a node that wakes, heals or restarts, nor for a planner that is slow, frozen or dead (N1, N15).
- A small part no longer waits for a larger one, a prefetch or a cut link, nor for another load's file that is down or hangs. It takes over no other load, and uses its difference (N2 to N5, N12).
- A load that storage denies is fed by a slow rack, from an older place of the version, and beside another part's bad file. It outlasts its helper's restart or pause, and keeps to `--max-storage-rate` (N8).
- A domain whose agents disagree on seniority, after etcd was emptied, waits 30 s and not five minutes (R10c).
- Very slow links no longer stall a load or read storage twice where 0.2.0 did not (N6).
- A fleet that is being upgraded from 55530738 reads one copy, and an agent that listens on loopback calls other hosts (N13, N14).
- Before a load fails, its node asks every agent that it knows, and borrows from any that can read. A bad source fails although others keep retrying it (N8, N16, P8c, P8g, P9c, P15d, P21).
- Domains that read apart share `--max-storage-rate`. Under TLS with no secret a flood keeps no far member out, and shared connections count against their sender's time (P7c, S7h, S10h).

**Already fixed in 55530738**

- A node that lost storage just as it began to load a version again could hold its domain to a chunk every 3 s.
- A fleet that is short of CPU no longer has one domain read another's chunks again, and a planner's restart costs only a few. A domain no longer leaves a working planner for a slow one.
- The chart works under a ResourceQuota, and refuses `domainLabels` that would remove every agent. Its example no longer deadlocks on a change of model.
- Under `--early`, a program could take a late file for an absent one, as could any reader while a file was mended. `run` no longer changes `PYTHONPATH`.
- `cp -a`, `tar` and `find -type f` missed the weights of a version that was arriving or spread.
- Someone who watched the network could read models, unless agents had certificates. Someone with a machine in each of two networks with the same addresses could pass a call between them.
- A request that lands late no longer moves a tag back, in any kind of store. Tags carry over, and 0.2.0 can still read and move them.
- `publish` takes an OCI index of one image, and reads every page of a hub's listing from the mirror that gave the first.
- A command under `run` keeps its lease wherever the agent runs, and so does a daemon that it leaves, even if that drops root.
- After a live swap, vLLM answers as a fresh start does. An engine whose swap fails half way answers nothing.
- vLLM's weight cache (`vllm preload`) tells two versions of a model apart. Upgrade the package for its daemons and their engines together.
- The plug-in works with vLLM 0.34 to 0.36, and a hook that does not fit a release no longer turns off the others.
- An earlier rollout never evicts a later one's version, nor keeps it from its room. One target's bad view of storage no longer affects the others.
- `prefetch` gives up after a minute on a registered target that does not answer. `prefetch --cancel` works however long etcd's list is.
- A rollout to memory displaces none to `--tier disk`, nor one to `--tier accel` while RAM has room. A waiting `prefetch` no longer fails when someone repeats it.
- `pin`, `unpin` and `evict` exited with 0 although a restarting agent had not heard them. A node that had moved to another fleet with the same secret could still obey its former fleet, or command it.
- A compromised agent could have another read files from storage that were never published, or report failing storage. An idle agent whose store lacks a version is now named in `status` by the loader, and sets `storage_failing` only once it loads that version itself.
- A pin outlasts a reboot on a node with no disk tier. A late mount, an old disk, a tier that was off and a wrong clock no longer undo a `pin`, an `unpin` or an `evict`.
- A disk copy that has lost its record is kept, copies that are restored under a running agent are counted, and a prefetch to disk outlasts a mount.
- A plain `run` no longer takes a version's path back from the accelerator, or waits for a promotion or for a demotion that it can do without. A pinned version gets its path back if a damaged copy took it along.
- A long `publish` waits out an outage of up to five minutes. A store that takes no write, or a setting that can never work, fails it before the hashing, and is named.
- `run --early` takes any file over 64 MiB for weights, and says which file it waits for.
- A reader that is root can no longer change another's model unnoticed.
- A Python lease lasts through an exec by native code, and a killed process's request does not live on in a child that it forked.

## 0.2.0 (2027-01-06)

The first release. These are the changes since 0.1.0, which existed only as source. What is still wrong is in the
[known issues](../README.md), and each fix has its file in journal/bugs.

### Before you upgrade

1. **Restart all agents together.** The protocol between them is 8. Earlier builds and this one refuse each other and say so, and each kind
   reads its own copy from storage. Caches, pins, leases and published versions carry over.
2. **If you followed the systemd install, change the cluster secret.** Servers could read it. Install the new one with `-m 400 -o chainload`,
   and install the new unit too.
3. **A restarted agent hashes what is in memory before new readers get it:** about 0.35 s of one core for each GB. At the first start it also reads back
   each copy on disk, which `ls` calls partial until then.
4. **A call between agents through a proxy or NAT is encrypted,** which costs CPU, unless the agent has [`--trust-proxy`](../docs/concepts/security.md).
   A call to an address that the agent neither advertises nor listens at is refused.
5. **`run --early` stays as its command's parent,** with two idle processes, and so does a plain `run` if the agent cannot see it.
   Under `--early`, Python code now waits for a late file, where it got `FileNotFoundError`.
6. **The Helm chart** requests 8 cores, up from 2. Its example server runs as `example.user`, and not as root.

To roll back, first let all loads finish. An earlier build does not count this one's half-filled files, so a memory tier can pass its cap by their size until their version is evicted.

Scripts may meet other exit codes:

| command | when | now exits with |
| --- | --- | --: |
| `status`, `ls --fleet` | a node did not answer, a name matched nothing, or a list from etcd is in doubt or too long; they first print what they have | 1 |
| those, and `pin`, `unpin` and `evict` for many nodes | a machine died in the last 10 minutes, two agents have one address, an unlisted one answers at a former member's, etcd is full, or it was restored from a backup in the last 30 s | 1 |
| `prefetch` | a target has dropped out for a minute | 1 |
| `prefetch` | storage no longer has the version; or it would replace a rollout, and has lost a file or fits no target | [its error's code](../docs/reference/exit-codes.md) |
| `pin`, `unpin`, `evict`, `prefetch --tier disk` | the result would not survive a power cut, as while the disk tier fails or hangs | 1 |
| `evict` | a load of that version is queued, or it is spread and moving up to the accelerator | 76 |
| `pin`, `unpin`, `evict` | a node is registered in another etcd, or later commands have overtaken it ten times | 1 |
| `publish`, `tag` | an entry in a directory cannot keep its readers, since the mount refuses `chmod` | 77 |
| `versions` | an I/O error hides an entry, which it used to leave out | 1 |
| `run` | the search for a placement gives up (it was 73), or a directory store has nothing in it, as when it is unmounted in mid-load (it was 65 or 66) | 1 |
| `run` | an HTTP store refuses with 400, 451 or the like, which was tried for ever | 65 |
| a command that reads a bucket | its login is not found (it was 66), or it lists a bucket that does not exist | 77 |
| `unpin` | a node with no disk tier lacks the version, and already has 10,000 notes of `unpin` | 1 |
| `run` | a short digest needs a store that is down | waits |
| `run --early` | the load fails; the command and all that it started are ended | the load's code |

These used to be accepted, and are now refused:

- **By the agent, at start:** a TLS certificate that cannot work; a login in an etcd URL; a `--socket-mode` outside 600 to 777, such as `0o660` in a config file;
  a `config` key in that file; a memory tier whose path is not UTF-8.
- **By `publish`:** an empty or ambiguous path; a name that is both a file and a folder in a bucket; a bucket's or a mirror's listing that shows itself cut short; with `--upload`, a link. From OCI, a compressed layer (but for a `.gz` that holds no tar),
  a file with two names, and a tar with sparse files, whiteouts or data after its end. `publish .` and `publish ./x` start at the current folder, and no longer at the store's root.
- **By `publish` and by loads:** a version of over 262,144 files, or with folders over 64 deep.
- **By `prefetch`:** a rollout that would take all live ones past 1 MiB, about 20,000 named nodes; `--cancel` with `--domains` or `--nodes`, which it ignored.
- **By a client in a user namespace:** an agent of an unmapped user, in a shared folder such as `/tmp`. Set `CHAINLOAD_AGENT_UID`.
- **By the live-swap example:** a version whose shards or tensors differ in name, type or shape, or that has a shard cut short.

### Formats and protocols

| where | what changed | an earlier build |
| --- | --- | --- |
| between agents | Protocol 8: a handshake that cannot be passed on, proofs of failure, tests of a link, word of slow reads and of waiting readers, fleet commands that name their node, and a request to be put on the roster. Eight bytes, the cluster id of the sender's etcd, follow a fleet command. | is refused |
| the socket, still protocol 1 | `has_lease` in `load`, `unseen` in `ready`, `until_reboot` and `rollout` in `done`, the outcome `done_until_reboot`, the refusal `unavailable`, `asked` in a status, and a rollout's `number`. A holder's `command` is only its program. | takes `unavailable` for `failed` |
| the store | A record has `targets` and `fallbacks`. Each place has a note beside it, and markers under `.chainload/trails/`. | ignores them |
| etcd | The keys `roster/`, `recent/` and `turn`. A member's key may end in a tab and a suffix. A rollout lives by a lease, and has `deadline`, `replaces`, its starter's name, and a `number` that orders it. A replaced one may have an entry that ends it. | ignores the new fields and entries |
| `--registry-dir` | The file `turn`, and the same fields | the same |
| memory tiers | A file is filled in `filling/`, and moves to `model/` once verified. There are also `opening/` and `orphan.FILE.INODE`. `marks` holds no fingerprints, and a lease's tie names its pid namespace, and has a second name with its daemons' mark. A lease's file names its reader, so `ls` cannot name one that has only a lock from an earlier build. | fetches half-filled files again, and cannot read a tie that was made in a container |
| the disk tier | A mark says whether its chunk was synced. A record's two copies share no block. A staged copy has the file `prefetched`. | reads them all |
| names and evictions | `name.NAME` in a copy's folder, for up to 16 names. In `--state-dir`, a note of each `evict` for each tier that is off, which holds its time. | ignores them |
| pins | `pin.DIGEST.NAME` in every tier, `unpin.DIGEST` in memory, and in `--state-dir` a note of each `unpin`, which holds its time. A pinned copy has `pinned.witness`. | sees each pin that has a copy; its `unpin` outlasts an upgrade only if a copy is left |
| remembered peers | With `--etcd`, no disk tier and a socket under `/run`, they move to `/var/lib/chainload/state` or `~/.local/state`, so that a reboot keeps them. The old ones are not carried over. The chart gives `--state-dir`. | looks in the old place |

### Added

- `ls`, `pin`, `unpin` and `evict` take `--fleet`, `--domains` and `--nodes`. `ls` takes a version, and names the nodes that lack it. `evict` has `--dry-run`.
- Progress, `status` and `prefetch` give the time left.
- `publish` warns of an `--exclude` that matches nothing, and says when it leaves out `.chainload`.
- Python has `chainload.resolve`, `chainload.__version__`, `Progress.seconds_left`, and `WeightsLost` for an early load that fails.
- The Rust client has `Client::evict`, which names a rollout that would bring the version back.
- The Helm chart has `etcd.trial`, `nodeSelector`, `affinity`, a start-up probe for its vLLM example, and a Grafana dashboard.
- `doctor` has a `cpu` check, which times this node's hashing and coding. Its estimate of a load counts both.
- The agent and `doctor` warn of a secret or key that readers can read or another user owns, of a certificate that expires within 14 days, and of peers that a reboot would make it forget.
- [The benchmarks page](../docs/benchmarks.md) is written by `scripts/reproduce`, from saved runs.
- The metrics `longest_wait_seconds`, `slow_peer` and `versions_not_on_disk`.

### Changed

**Chains and storage reads**

- A domain reads a chunk again only with a proof of failure, which it logs. A link must fall to a nineteenth for that, and no longer a fourteenth.
  So a fleet of one domain waits 5 s for a node that vanishes, and a load waits a second for chunks whose last copy has just been evicted.
- A load that is given nothing for half a minute reads its own storage, or after five minutes if its chain still answers. A node that is cut off in mid-load does so after about 8 s, instead of over 20.
- A holder that accepts no calls holds up its domain for about 20 s, instead of over a minute.
- Domains whose senior agents have all just paused share one copy from storage, instead of reading one each.
- A domain that cannot reach etcd waits 15 s for a restarted senior of another, instead of up to five minutes.
- Idle agents lend to another domain only when no loader can read storage. **A lone loader in a domain of under seven agents is slower for it.**
- A node is bypassed or judged slow only once its link has cost the load real time, and not by its speed if its peers are over 180 ms away. One that is heard about any version is not silent.
- A node whose storage reads or first load crawl tests its link with a few MiB of ballast. A lender that delivers nothing is given up after 8 s instead of 13.
- A domain behind a slow uplink no longer leaves the fleet, and reads the rest from storage, while its nodes are all slow but gaining.
- A planner that is only late is no longer dropped, and a fleet planner waits for a far domain that is joining.
- Beside flows that fill a deep queue, a load keeps more in flight, on up to eight connections to each peer.
- A node that is denied storage waits for as long as another is in the middle of a read, however slow. A store that is very slow is read in the end, and an HTTP store may stream its answers.
- The bound of twice `--storage-readers` holds for small budgets too.
- A load gets as many streams as it has cores for, before it gives up coding. Coding now keeps nearly all of its gain at 50 Gb/s.
- An early load keeps its order behind a slow node, unless it is far behind. One that has run for long goes on for up to half a second after its last reader has gone.

**Tiers, leases and pins**

- Pins outlast every copy; `ls` then says "absent, pinned". With no disk tier, `pin` says that a reboot ends it. A pinned version is not promoted, and keeps its path while `--tier accel` moves it.
- An `unpin` while the disk is not mounted holds once the same agent sees it mounted. Restoring an old copy of `--state-dir` undoes no later pin.
- A copy on disk stays open for writing until it is synced. So while a load is stalled part-way, the disk cannot be remounted read-only.
- `ls` says "on disk" only after a sync. A version that found no room on disk is written once there is, and shows in the log and in `status` until then. A coded copy counts only the space that it takes.
- A staged disk copy keeps a served version off the disk for a day, or while its rollout lasts.
- `--tier accel` moves a spread version up without fetching it again; a failure or a restart of the agent undoes the move. A pin undoes a demotion that is under way. A new version copies from its base on disk before it, or a companion under `--with`, displaces that.
- A node knows a version by the names that it was loaded or pinned under. A prefetch to memory moves the version's path too. In a spread version, a resolved file has the others beside it, unless their paths are very long.
- A leased version in which rot is found is mended at once. A file does not open while it is being mended.
- Readers of a cached version are no longer held back for a queued load that a lasting lease or another load keeps out. A reader that fits in one memory tier passes loads that wait for the other alone.
- Many loads that stand in line no longer slow the agent's other answers, and loads are admitted faster beside many cached versions. There, one that could pass the line may notice up to 20 s late.
- A set that is all in memory is always admitted. A version that is whole in RAM is served from there if its promotion fails.
- Files that root has given away, or has deleted under a reader, count against their tier. A load fails if that leaves no room, or if root keeps changing its files.
- Each agent starts an idle `tie-keeper`, which outlives it while its readers run, so that leases hold and end through a move between containers.
- A process that `run`'s command leaves behind keeps the lease even if it has closed its descriptors, unless it changes its user. For that, `run` sets `ulimit -x`, which Linux ignores.

**Rollouts and the fleet**

- Fleet commands and listings include agents that have lost etcd, and both of two agents with one name. One that cannot register has a peer put it on the roster.
- Ctrl-C withdraws what a `pin`, `unpin`, `evict` or `--cancel` has yet to do, and a `prefetch` whose rollout has yet to start. So does the end of its `--timeout`.
  A `pin`, `unpin` or `evict` that was given up, and reaches a node late, no longer undoes a later `unpin`, `pin` or `prefetch`. For that, a `pin` or `unpin` waits for the one before it of the same version, and so does an `evict`.
- Fleet commands fail for 30 s after Chainload's keys are deleted in etcd. Agents register again in a `--registry-dir` that has been replaced.
- After a spoilt replacement, the earlier rollout also goes on for nodes that cannot read the spoilt version or have no room for it. A node that evicted the earlier version for it stages that again, even if the spoilt one is cancelled, expires or is started again first, unless `evict` has been run on it since.
- After a restart or a reboot, or on a new node, an earlier rollout no longer takes the room of a later one for good, if this build started both (with exceptions). It fails on a node where it fits only in the later one's place.
- Past 128 rollouts on a node, one that gets nowhere passes its turn on, and may wait minutes for the next. `--cancel` works while etcd's list is too long.
- A plain `evict` warns of a rollout that would bring the version back, as `evict --fleet` does.
- An agent refuses a `pin`, `unpin` or `evict` from one that is registered in another etcd, if both are this build and reach their etcds, and those have different cluster ids.
- With `--registry-dir`, starting a mended version again no longer lets the rollout that it replaced return.
- `prefetch` counts only copies that are still there. Each target looks for deleted files every 5 s.
- A replaced rollout is on hold until a target has staged the new one, and goes on if that one's files prove spoilt. That holds for a shorter `--lifetime` too, and for two that start at once. Once `prefetch` or `status` has confirmed that the new one is staged, the old one is gone for good.
- In etcd, a rollout's lifetime does not depend on the nodes' clocks, and a restart of etcd or a power cut no longer gives it all of it again. With `--registry-dir`, rollouts start in turn, and a start fails after 15 s if another agent is frozen in its own.
- A prefetch is paced again within about half a minute of a `run` that joined it being cancelled. A link's measured rate expires.
- An agent keeps its etcd token, puts off a login while etcd is busy, backs off after a failed one, and leaves an etcd member whose disk hangs.
- An agent whose port was taken advertises the port that it got instead, even with `--advertise`.
- `--nodes` and `--domains` override `CHAINLOAD_FLEET`.

**Publishing**

- `publish` syncs the files to disk, and records where links lead. It reads an upload, or a folder in tmpfs, twice, and an OCI archive whole unless `--exclude` names its layer.
- Publishing a copy adds a place to the version, instead of replacing the first. Loads turn to the other places.
- `publish` leaves out a bucket's folder markers, so such a folder gives the same version as its files do anywhere else. It takes an OCI config that has a title, so such an artifact gives another version than it did.
- `publish`, `tag` and `versions` give up a request to a bucket after 30 s of silence. `versions` warns of an empty directory, or of a damaged tag or record, and lists the rest.

**`run` and Python**

- Under `run --early`, every Python process waits for a late file, through links too, with or without our package. For that, `run` puts a folder on `PYTHONPATH`.
  With no place for it, or a Python before 3.10, the command waits for all the weights. After `open(early=True)`, that process and its workers wait too.
- Python's `open(early=True)` warns and waits for all the weights if the process has workers of `multiprocessing` or `multiprocess` already.
- An early command gets each signal once, and dies with `run` even after a change of user. If `run` leaves before the weights are there, it ends what the command left.
- A `run` that stays as the parent drops the command's words from its own command line, so `pkill -f` signals the command once.
- A nested `run` keeps the outer one's versions in `CHAINLOAD_ARRIVING`. `{}` is replaced in any word, and a client takes a socket's path of any length.
- `run --compile-cache` asks the agent for its versions a second time, just before it starts the command.
- A compile cache's copy is given up at `--timeout`, or after `--compile-cache-wait` without headway. `--early` passes over a home that hangs. `run` drops a line of its own for which standard error has no room within a second.
- A compile cache reaches a volume below its place. `publish` leaves out the draft of a copy that was stopped.
- A Python lease lasts through `os.exec`, by an idle process if the agent is away or cannot see the reader. A child of `os.system` shares it.

**Limits and deployment**

- [What one peer may take](../docs/concepts/security.md) has more limits. The calls of all loads together take at most 3/8 of an agent's descriptors, and no peer gets the last eighth.
- A range of sub-uids counts as one user of the socket, and all ordinary users have limits between them.
- The log takes 5,000 lines of one kind at once, and then 10 a second. It says how many it left out, and leaves out no error.
- The systemd unit has `CPUWeight=300` and `KillMode=process`, and never gives up restarting. It has `ProtectSystem=full`, since `strict` made a tier in any other folder read-only.

### Fixed

[The full list](fixes-in-0.2.0.md) is in the journal.

- **Wrong bytes and lost leases.** Root's writes or a half-filled file could reach a reader. Under `--early`, Python could take a late file for an absent one. A lease could end under its reader.
- **Confirmed, and then lost.** A power cut, or a disk that was mounted late, could undo `publish`, `pin`, `unpin`, `evict` or `prefetch`. A cancelled rollout could return.
- **Success that was not true.** Fleet commands could exit with 0 though a node had not obeyed, and `publish` could take the wrong folder or miss a file that changed.
- **Security.** A handshake could be passed on, to get models without the secret. One peer, local user or writer to etcd could freeze an agent.
- **Loads that hung or failed,** beside paused holders and very slow links, or although a peer could have read for them.
- **One node.** A disk that was read-only or hung stopped the agent.
