# A manual of 20,000 words

**The problem.** A design review found a manual of 51,000 words, mostly exceptions, in words that we had invented: "A dead reader's tie holds its model." A first cut left 29,300, beside an ARCHITECTURE.md of 5,700.

| option | result |
| --- | --- |
| Shorten each sentence, and keep every exception | That was the first cut. It stopped at 29,300 words, and some lines had become riddles. |
| Shorten the list of promises, a tenth of the manual | Rejected: its bounds are what the checker judges by, and any cut weakens one. |
| Rename the pages, and the words in flags, logs and JSON | Rejected: programs depend on those names, and comments on the paths. The manual uses the standard word, and gives ours once. |
| **Keep what a user needs for a task, and move the rest** | Chosen. |

What has been run went to [engines.md](../testing/engines.md) and [deployments.md](../testing/deployments.md), and the socket's requests that only our command sends to [the client's page](../crates/client/README.md).
To see that nothing else was lost, we listed each old sentence that shared under 45% of its three-word phrases with the new pages. Of about 500, some fifteen went back, such as a warning that `volumes.readPods` shows every pod's environment.
Those that still held, but that few users will meet, are below, in the words of 6b98aa71. That commit has the old pages whole.

## From the cache

- To make room, unleased versions are **demoted** from the accelerator to RAM, and from memory to disk. A plain `run` demotes at most 1 GiB, and otherwise goes to RAM itself.
- Only `--tier accel` **promotes** a version from RAM. Its old copy stays until its readers have gone.
- If neither memory tier has room, a version's files are **spread** over both. That needs the FUSE mount and a reader that can hold its device, and each file must fit in one tier.
- Readers get `chainload-ram/names/NAME/DIGEST` under `--ram-dir`, or `chainload-accel/names/NAME/DIGEST` under `--accel-dir` if that tier is on. A `/` in the name becomes `+`.
  The name is there because engines choose some settings by words in the path.
  The path stays the same in every tier and after every reload. It is a link to the version's highest whole copy.
- A file's date does not say which version is newer, so do not use `rsync --update` or `make`.
- Pin a version whose readers must never wait. A prefetch causes no drain, and goes after every queued reader.
- `run`'s lease lasts as long as any descendant, so start anything that should have no lease, such as a server's successor, from outside `run`. Eviction only unlinks files, so a mapping that outlives its lease keeps its bytes.
- When a peer reports a bad chunk, the agent verifies that chunk, and if it is corrupt, the whole version in memory
- When a file has become immutable, it verifies that file once more, on one core while the node is idle: about four minutes for 640 GB
- A Rust reader whose file changes → The process exits with 65. With `Client::checking_itself`, call `Lease::check` instead.
- The disk hangs. → After 5 s, the agent does without it. `evict` and prefetches to disk fail meanwhile. Stop such an agent with SIGTERM, since a killed one keeps its ports.
- `--restore-from-peers` helps even when the whole fleet has lost power, since each node reads in a different order. `status` says when a node would gain from it.
- **A link compresses unless that would slow it.** A node whose cores are all busy asks for raw chunks, or on an encrypted link for a quick coding that leaves 0.75 of BF16. `--coding false` turns it off for an agent's links.
- **Storage sends raw bytes,** unless the version has a pack. So to fill 100 Gb/s links with BF16, it must give 18.7 GB/s.
- The codec uses AVX-512, AVX2 or NEON where it finds them, and all write the same bytes. ARM64 has been tested only under emulation, and not timed.

## From the registry

```text
/chainload/members/DOMAIN/NODE    an agent's address, under a 10 s lease
/chainload/seats/DOMAIN           the domain's leader, its oldest member
/chainload/council/NUMBER         up to twenty leaders, the candidates for fleet coordinator
/chainload/sites/SITE/NUMBER      the same for one site
/chainload/recent/DOMAIN/NODE     its labels, under a 10 minute lease
/chainload/uses/DIGEST            a version's last use, for gc
/chainload/record                 what the fleet should hold
```

Rollouts of 0.3.0 and earlier carry over. Once all agents are upgraded, you can delete `/chainload/roster/`, `/chainload/lives/` and the `recent` keys that end in `known`.

- etcd is full, or has no leader → Changes to the record fail, after about 30 s at most.
- In Kubernetes, all an agent's objects have the label `chainload/fleet=FLEET`. 200 idle agents make about 16 requests a second in all.
- A later local `pin`, `unpin` or load overrides a fleet command, and a later command overrides those. The record's numbers order them. Dates decide only between two that were both made while the node was out of touch, or on the two sides of a restore.
- A node never goes back on a command that it has heard. One that missed it follows the backup until an agent that knows of it is back, and then catches up.
- A fleet is identified by its registry's address and its secret. So give each fleet its own secret, and a restore drill's etcd its own URLs. An agent that moves between two registries which share both merges their records.
- An agent brings what it knows to a backup at new URLs, if it has ever used the URLs at which that was taken. Going back to earlier URLs counts as the end of a drill, and brings nothing. So restore at the present URLs or at new ones.
- `--at-least` excuses no name that matches nothing, and no doubt about who the fleet is.
- After a failing tier or denied access, `prefetch` fails, but the agent keeps retrying.
- Tags are read every 10 s, and only moves by 0.4.0 or later count. A declared pin moves with its tag, refuses `unpin`, and in a fleet needs `--secret-file`.

## From security

| the original | in a directory | in a bucket |
| --- | --- | --- |
| is open to all | The copy gets your umask. | It is copied. |
| needs credentials at its hub or registry | The copy is yours alone. With the flag, it gets your umask. | It is refused without the flag. |
| is local, and not open to all | The copy is as private. With the flag, its group's right passes to a group or a default ACL that the store's folder sets. | It is refused without the flag. |

- Agents with `--encrypt false` still encrypt a call whose ends see different addresses, as through a proxy or NAT, or different network namespaces on one machine. They warn of it once.
- `--pack` and `--base` always need `--packs-guarded`. Whoever can read a pack has the model, as does whoever has a delta and its base. An agent that is denied them reads the files instead.
- A bucket refuses the manifest of a model that needs credentials at its source, unless you give `--manifests-guarded`. In a directory, that flag gives manifests your umask. Use it if `publish` warns of readers whom an ACL cannot name.
- After opening a model's files to more users, publish it again. Users who cannot read each other's copies should publish them under different names.
- `versions` and `gc` skip, with a warning, versions that you may not read, and `gc` then lists no folder as unneeded and deletes no upload.
- **Paths.** The agent refuses a tier, socket or `--registry-dir` under a folder that another user could replace. Each must belong to root or the agent's user, and be sticky if others can write to it. Keep the socket out of `/tmp` itself, where another user could take its name.
- **Who answers.** A client trusts an agent that runs as root, as its own user, or as a user whom they have let own the socket's folder. It refuses any other with 77, unless `CHAINLOAD_AGENT_UID` names that user. In a shared folder, that includes a user whom its namespace does not map.
- **The FUSE mount.** `chainload gate` is privileged, and serves only root and its `--user`. It mounts read-only, reads nothing from the network, and at their request kills the processes inside a dead mount. Keep its socket from readers that are root.
- The disk tier is private. An admin of one node can pin, evict and prefetch on all of them. `ls` shows each reader's pid and program, but not its arguments.
- An agent limits the connections, memory, CPU time and storage reads that each IP address can use. Agents behind one address share these allowances, and an attacker with several gets more.
- An agent refuses a certificate that has expired, breaks the rules, is not from its own CAs, or has a chain over 64 kB. At start it exits, and on a reload it keeps the old one. Its log and `doctor` warn 14 days before an expiry.

## From stores and sources

| format | files whose length is checked |
| --- | --- |
| safetensors, MessagePack | `.safetensors`, `.msgpack` |
| index of shards | names such as `model.safetensors.index.json` |
| ONNX | `.onnx`, up to the end of its graph |
| GGUF, HDF5, zip (PyTorch, NumPy, Keras) | `.gguf`, `.h5`, `.keras`, `.pt`, `.pth`, `.pt2`, `.ckpt`, `.bin`, `.npz`, `.ot`, `.mar`, `.zip`, `.tensors` |
| binary pickle, and PyTorch's older format | those, and `.pkl`, `.pickle`, `.pdparams` |

- **Symlinks** are followed only to files inside the store. A Hugging Face snapshot publishes as it is if its `blobs` are there too.
- **To move a checkpoint,** copy it, publish the copy under the same name, and delete the original. Loads read the newest location, and fall back on the others.
- Manifests in the earlier format 1 still load, but publishing their files again gives a new version.
- So that an earlier release gets an error for a moved tag, `tag` and `untag` add a note that begins with `#` to the end of the old file, `.chainload/tags/NAME@TAG`. They exit with 2 if they may not write that file, or if its bucket has no conditional writes. Then add `#` to its end yourself.
- If an earlier release, a person or a restored backup rewrites the file, earlier releases read what was written, and `resolve` fails until the next `tag`.
- `AWS_REGION`, `AWS_ENDPOINT_URL`, `AWS_CA_BUNDLE`, `AWS_EC2_METADATA_DISABLED`, `SSL_CERT_FILE` and `NO_PROXY` are obeyed.
- A web server must support `Range`, and not hide `.chainload`. If it answers 403 for what it lacks, a tag that it may not read counts as absent. Give `publish`, `tag` and `versions` the directory or bucket behind it.
- These *hedged reads* add at most 2%, or four chunks for a small version. `--stealing false` turns them off.
- A read that makes no progress for 8 to 12 s is dropped and retried, and that limit grows to fit a slow store. If a store directory hangs on one node, the others do the reading after at most 12 s.
- **`publish` reads the chosen files once** to hash them, checks the source's own checksums, and stores none. It reads an archive whole unless `--exclude` names its layer.
- **A cold fleet reads about one more copy.** On a 429, a process waits as long as the source asks, and an agent leaves the reading to others.
- The token never goes to the CDN. Files come by HTTP ranges, and not by Xet, so give `--upload` for a mirror that ignores `Range`. A mirror that leaves out a file, or answers with another commit, is refused.
- An image is refused if it is unclear what a chosen file holds: one that a later layer replaces or deletes, that is written through a link, is sparse, has two names, or has `..` in its path. So is a tar under another kind of name, such as `model.nemo`.
- one file, named by its title or `org.cncf.model.filepath` → `oras push REF FILE...`, raw ModelPack → read in place
- Credentials come from `DOCKER_AUTH_CONFIG`, then `REGISTRY_AUTH_FILE` or `DOCKER_CONFIG`, or else `docker login` and `podman login`. Credential helpers are run. A registry is reached by HTTPS, unless it is on loopback or you write `oci+http://`.
- Deltas of one step and of ten, by learning rate: 1e-6 → 0.38 MB → 1.8 MB; 2e-5 → 4.1 MB → 16.9 MB

## From the engines

vLLM loads the plug-in by itself if the Python package is installed beside it. If you set `VLLM_PLUGINS`, add `chainload` to it.
It is written for vLLM 0.32 to 0.36. If a hook does not fit another release, vLLM's log says what is lost, and the other hooks still work.
If the loss is in bold below, a model from Chainload then does not start. To accept whatever cannot be checked, set `CHAINLOAD_ALLOW_UNCHECKED=1`.

The plug-in knows a version through links and mounts, as with `docker run -v {}:/model`. A copy of its files is a model from elsewhere, which it leaves alone.

| hook | when | without it |
| --- | --- | --- |
| Gives vLLM the shards' headers before the shards arrive. | `run --early` | vLLM may wait for the weights early in its boot. |
| Warms up on placeholders, and takes the weights last. | `run --early` | The warm-up begins after the last byte. |
| Lets one compile cache serve every version of an architecture. | `run --early` | Each version compiles again. |
| Sets the model's `revision` to `chainload-DIGEST`. | The model's files are in a tier. | **`--load-format ipc_cache` may take another version's weights** from `vllm preload`, which knows a checkpoint only by its headers. Give each version its own `--weight-cache-socket-dir`. |
| Refuses a checkpoint that lacks a tensor. | The model's files are in a tier. | **vLLM answers from unwritten memory.** |
| Keeps a request that scores given tokens from changing the rest of its batch. | Always. | **Beam searches and `top_logprobs` go wrong** on vLLM's first model runner. |
| Ends the start of a server whose ranks have different versions, data-parallel ones too. A rank without the plug-in, or with a model from elsewhere, cannot be checked, and ends it too. | Any rank's files are in a tier. | **vLLM serves the mix,** as when a tag moves between two nodes' starts. |
| Has each rank load only what it reads. | `run --split` | vLLM finds no weights. |
| Notes how each matrix gets into its layer, which adapters are judged by. | `--enable-lora` | Adapters are refused. |
| Adds the steps of a swap to vLLM's workers. | Always. | Swaps are refused. |

Install the package for both `vllm preload` and its engines, and start both on the version's directory. Otherwise their keys differ.

- After `--release-when-ready`, the memory is freed when the agent needs the room, or by `chainload evict`. Opening a file after that gives the same version or an error. A container that a daemon starts for the command is not looked into.
- Copying to one H200 by our measurement, to one by InstantTensor's authors, and to eight by the same: safetensors → 6.4 GB/s → 4.8 GB/s → 30.5 GB/s; InstantTensor → 43.4 GB/s → 48.5 GB/s → 56.9 GB/s
- **If the command leaves a daemon,** `run` stays until the weights are there. It ends that daemon if the command or the load fails first, or if `run` is told to stop.
- Before Linux 6.9, in a user namespace, or with `--gate binds`, it uses bind mounts. A version may then have at most 8,192 files, `cp` of a late file fails, and a sandbox with private mounts caches a second copy.
- Measure a tier with `du -x`, or a mounted version counts twice.
- The host has `kernel.io_uring_disabled`, or the gate's profile forbids it → With 1, put the readers in `kernel.io_uring_group`. Otherwise only volumes and root's Rust readers start early. `doctor` warns if the gate cannot use io_uring.
- The kernel's io_uring is newer than this release knows → `doctor` warns of it. Upgrade, or let root's `run` drop the privileges: `chainload run $MODEL --early -- setpriv --reuid=vllm --regid=vllm --init-groups vllm serve {}`
- **Use the same folders on every server.** Files that are already there stay, unless the cache has one of that name.
- **Files keep their times and execute bits,** so ninja and make build nothing again. That needs the store to be up, and does not hold for a cache that was published in place in a bucket, or before 0.3.0.
- `--compile-cache` took one start from 202 s to 150, in a build that reused only the kernels.
- With SmolLM2-135M on a busy CPU, requests were held for 0.9 to 3.7 s (`scripts/test-engines -k ten_swaps`).
- If the command fails, both versions stay leased, and it is tried again at least once a minute. If the tag moves on meanwhile, it is first called with the last version that it took.
- The node needs room for two versions, and for the new one within one tier. While it has none, or the agent or the store is down, the old version serves and `run` warns.
- SGLang 1.0.2 lets running requests finish and holds new ones during the update, unless you pass `abort_all_requests` or have paused it. It reloads only weights, and not a tokenizer or settings.
- Loaders such as `sharded_state` defeat that check, so there every adapter gets 400 unless `CHAINLOAD_ALLOW_UNCHECKED=1`.
- Servers look for the proof as they start, and keep the plain order if the store does not answer in 2 s.
- Repeat a proof for another release of vLLM, torch or Chainload, other devices or kernels, other model settings or tensors, or any flag or variable that vLLM's compile cache depends on.
- Several API processes, several nodes or data parallelism add about 3 s. If the transfer ends during the warm-up, the load takes half a millisecond more for each tensor than a plain one.
- `ls` shows a part as `part ready`, with `part_bytes` in JSON.
- In `scripts/test-engines -k test_split`, on a CPU, each of two nodes took in 105 MB of a 203 MB mixture of experts.

## From running a model of the hub

**Our copy is not used,** and the client downloads the model as it would without Chainload, when:

| case | remedy |
| --- | --- |
| The branch has moved on the hub since it was published. The client then gets the newer commit. | Publish it again, give the code `revision=COMMIT` or `{}`, or set `HF_HUB_OFFLINE=1`. |
| `run` was given `NAME@DIGEST` or `NAME:TAG`. | Give it `hf://ORG/REPO@COMMIT`, which is as exact. |
| The code has its own `cache_dir`, sets `HF_HUB_CACHE`, spells the name another way, or passes `force_download`. Or it runs in another container. | Give it `{}`. |
| The version lacks a file that the code asks for. Only that file is downloaded. | None is needed. |
| The agent is older than 0.4.0, or the copy was made by such a release. `run` warns of that. | Upgrade, and publish it again. |

- The first run's choice of files holds for the commit, under any of its names. A later run exits with 2 if a pattern of its `CHAINLOAD_INCLUDE` finds no file.
- An interrupted download begins again, and the next `run` deletes its files. If the machine has rebooted since, they stay in the store's `chainload-uploads`.
- Of many servers that ask together, one downloads, and all get its version. If that one stops for 15 s, another takes over.
- The nodes need a common `~/.cache`, or `XDG_CACHE_HOME`, which only you can write. The model and a secret stay there for the next job.
- A node that starts after all the others have ended reads the store again.

## From the network

A peer gets a key for one verified chunk at a time, over the agents' own authenticated connection. The key lets only that peer read, and nobody write.
It is revoked once it is used, or a second after its version is evicted. The memory counts against its tier until then.

A chunk is verified only after the card has lost its access, so a late READ cannot change it.

With a stand-in for the card, agents spent 0.27 to 0.38 CPU-seconds a GB on a hop, against 0.44 to 0.80 over TCP in the clear. That leaves out a real driver's work.
It was `testing/machines/hop.py BINARY cores=8,mb=4000,encrypt=false,rdma=1`, with one follower and with two, on a busy virtual AMD EPYC. The journal has each run.

- A card → RoCE or InfiniBand. EFA and iWARP do not work. It uses an active port's best address: RoCE v2 over IPv4, if there is one.
- Locked memory → Only chunks in flight are pinned: at most 64 for each peer and version, each way. Lift the limit, or give `CAP_IPC_LOCK`.
- Nodes may name different cards, up to 16. Between two nodes of which one names none, chunks follow the route. So do versions under 16 MiB, and reads of storage.
- A slow card gets fewer chunks. One that delivers nothing for 0.3 s, and for three times as long as its queue should take, is given up, and its chunks are asked for on the others.
- Every server gives a chunk the same node, so a relay sends it on by a card beside its pages, unless another would be more than twice as quick.
- On a host that defaults to BBR, agents send chunks with CUBIC, which costs less on a fast link.
- Each version gets the readers that it needs to end no later than the last must, and the rest go to whichever starts the most servers for each byte. Each has at least one, or takes turns if they outnumber the readers, and never waits over 8 s for one. Small ones, such as adapters, get at most a quarter.
- A load can run ahead of the cap by one chunk for each reader, and the next version then waits until that is made up. Loads that their storage refuses may add a fifth.
- Domains that are out of reach keep their share of the cap. With `--cross-domain false`, each domain has all the readers, and the whole cap while the fleet's oldest agent is silent.

## From sizing

These are for 12 GB with default flags, on loopback, on 32 virtual cores of an AMD Zen 3 that ran nothing else. Each figure is the median of three runs, with their range.

| the middle's cores | weights | GB/s | CPU-seconds a GB | 0.3.0, GB/s | Gloo, GB/s |
| --: | --- | --- | --: | --- | --- |
| 8 | incompressible | 6.6 (6.2 to 6.8) | 1.04 | 5.5 (5.4 to 5.5) | 16.0 (14.1 to 16.9) |
| 16 | incompressible | 7.6 (6.4 to 7.6) | 1.41 | 5.4 (5.3 to 5.6) | 17.3 (16.5 to 18.7) |
| 32 | incompressible | 6.4 (5.9 to 7.0) | 1.53 | 5.2 (5.1 to 5.6) | 16.8 (16.2 to 17.4) |
| 8 | BF16 | 7.4 (7.3 to 7.5) | 0.96 | 5.7 (5.4 to 6.0) | |
| 16 | BF16 | 7.8 (6.7 to 8.5) | 1.28 | 6.3 (6.1 to 6.6) | |
| 32 | BF16 | 8.2 (7.8 to 8.5) | 1.23 | 6.2 (6.2 to 7.0) | |

The middle's two neighbours run on the same machine, so beyond 8 cores the table shows that machine's limit for two servers' work. A bare TCP chain, with no hash or cipher, gets 13 GB/s there.
One hop, which is one server's work and the sealing too, moves incompressible bytes at 14.0 GB/s (13.8 to 14.3) on all 32 cores.
Gloo also makes one hop, of 8 GB, into ready memory, and neither verifies nor encrypts.

```sh
sudo python3 testing/machines/middle.py target/release/chainload --cores 8 16 32 --runs 3 --mb 12000
sudo python3 testing/machines/hop.py target/release/chainload mb=12000,weights=random,cores=32
```

Beside its tiers, an agent buffers at most 768 MiB of chunks for all its loads, or a tenth of its memory limit if that is less. Up to 640 MiB of those are chunks that a relay is about to send on. That is cheap only with huge pages, and so from Linux 6.1 on.

### Cores

Agents encrypt unless they have `--encrypt false`.
These rates are release 0.3.0's, for 8 GB of BF16 over one hop, on loopback. Both ends shared the cores, which is the work of one server. The cores were virtual ones of an AMD Zen 3, with AVX2.
Each figure is the median of three runs, with their range. Release 0.2.0 ran in turn, with certificates where it encrypted. The host had other tenants, and this release's slowest runs were while they were busiest.

| cores | | GB/s | CPU-seconds a GB | 0.2.0, GB/s |
| --: | --- | --- | --: | --- |
| 8 | encrypted | 7.9 (6.8 to 8.8) | 0.95 | 3.6 (3.4 to 3.7) |
| 16 | encrypted | 10.3 (9.2 to 12.0) | 1.32 | 5.6 (4.8 to 5.7) |
| 32 | encrypted | 13.7 (9.5 to 13.7) | 1.80 | 6.5 (6.2 to 6.8) |
| 32 | encrypted, with 5 Gb/s for each connection | 12.1 (7.8 to 12.4) | 1.86 | 7.0 (6.9 to 7.3) |
| 8 | in the clear | 12.2 (9.6 to 12.6) | 0.61 | 9.1 (8.1 to 9.1) |
| 16 | in the clear | 16.1 (11.2 to 16.9) | 0.76 | 12.8 (9.3 to 15.5) |
| 16 | restoring from a disk tier that is in memory | 15.8 (14.9 to 16.6) | 0.71 | 6.9 (6.0 to 6.9) |

```sh
sudo python3 testing/machines/hop.py target/release/chainload mb=8000,cores={8,16,32} \
    mb=8000,cores=32,flow_mbit=5000 mb=8000,encrypt=false,cores={8,16} mb=8000,followers=0
```

More cores add little here, since this machine writes to memory at only 36 to 53 GB/s, and a hop writes each byte nearly three times.

With 640 GB, and an engine that needs 82 s of its own, a restart takes 640 GB over the rate, and 41 s more: at 12.3 GB/s, 400 simulated nodes serve after 93 s.
So the encrypted rate on 32 cores would give 88 s. **That rate is not sure.** Where the same cores also emulated a link of 100 Gb/s, one run gave 14.5 GB/s, and another 9.1, which would make it 111 s.

### What a link needs

| link | GB/s | cores, encrypted | in the clear | connections, if each gets 5 Gb/s |
| --- | --: | --: | --: | --: |
| 100 Gb/s | 12.5 | 20 | 13 | 20 |
| 200 Gb/s | 25 | 40 | 25 | 40 |
| 400 Gb/s | 50 | 80 | 50 | 80 |

**These are the least that could do,** scaled from the rates on 16 cores. Our 32 virtual cores gave far less than twice as much, and nothing above 19.1 GB/s has been measured, on any number.
Coded BF16 at these rates fills only two thirds of the link, so half as many cores again can still make a load faster. With AVX-512 hashing and coding cost about half as much, but no such processor has been timed on a quiet machine.

An agent opens up to 128 connections to a peer if the network limits each one, and otherwise up to three for every four cores, with a thread for each.
Mount the memory tiers with `huge=within_size`. Otherwise the agent makes huge pages itself, under a lock that the whole machine shares.

### Beside Gloo, NIXL and Mooncake

Each moved 8 GB over the same hop, by TCP on loopback, with both ends sharing the cores. They ran in turn on one AMD EPYC (Zen 3) with 32 virtual cores, and Chainload later on a machine of the same kind.
Without encryption, Chainload is about level with Gloo on 16 cores, and behind it on 8. Encrypted, it is slower than all three.
Each figure is the median of three runs, with their range.

| | verifies | encrypts | GB/s on 8 cores | on 16 | CPU-seconds a GB, on 8 and 16 |
| --- | --- | --- | --- | --- | --- |
| Gloo, of PyTorch 2.13.0 | no | no | 14.8 (14.1 to 15.3) | 16.7 (15.8 to 17.5) | 0.46, 0.65 |
| NIXL 1.6.0, over UCX | no | no | 12.7 (9.4 to 13.8) | 12.9 (12.0 to 12.9) | 0.58, 1.06 |
| Mooncake 0.3.15 | no | no | 9.8 (9.7 to 11.3) | 12.7 (12.4 to 13.0) | 0.72, 1.07 |

Chainload's time is that of a whole `chainload run`, which includes finding the peer and allocating the files. The others are timed once they are connected, and write to memory that is already mapped.
Their bytes are split among pairs of processes, and each run takes the better of one pair for each core and one for every two.
NIXL and Mooncake are made for RDMA, about which this says nothing.

```sh
sudo python3 testing/machines/hop.py target/release/chainload mb=8000,cores={8,16},encrypt={true,false}
sudo python3 testing/machines/hop_peers.py --cores 8 16 --mb 8000    # its --help says what to install
```

### Larger fleets

In a simulation at 12.3 GB/s, 10,000 nodes in whole racks serve after 127 s, and 400 after 94 s. That overstates the wait, since so large a simulation
needs chunks of 256 MiB, and each of the 625 racks adds a chunk's time or more.

```sh
cargo run --release -p chainload-sim -- restart --ingest-mb 30000 --relay-mb 12300 --coded-size 0.82

### Beside an engine

A Kubernetes request, or systemd's `CPUWeight`, counts only while every core is wanted. These are single runs of an earlier release, on 32 cores, with the rest requested by busy processes:

| the agent requests | beside 8 busy processes | beside 32 |
| --: | --: | --: |
| 2 cores | 10.2 GB/s | 1.3 GB/s |
| 8 | 9.4 | 3.6 |
| 16 | | 7.0 |

The chart requests 8, since a request is withheld from other pods even while the agent is idle. Raise `resources.cpu` if your engines
fill the machine as they boot. The systemd unit's weight reserves nothing, so it is three times an ordinary service's.
Set no CPU limit: a quota of 4 cores for each end gave 5.2 GB/s.

## From the architecture

Its [glossary](../ARCHITECTURE.md#words-in-the-code) explains the words.

### A slow node's journey

Suppose that node B, between A and C in a ring, slows down in the middle of a load.

1. **Its neighbours go around it, without asking anyone.** C also listens to standbys, the nodes before B. A adds up the time that B
   loses by leaving A's upload unused (`health/shortfall.rs`). Once that passes the load's *patience*, A allows C the rest
   (`transfer/spare.rs`). C takes that only if its own chain gives it too little (`transfer/bypass.rs`). A hiccup thus changes nothing,
   and because only spare upload is given away, one bypass does not cause the next.
2. **The bypass is tested.** A healthy node that shares a link with a standby looks like one at half speed. So now and
   then A shuts its standbys out for a moment, and if B speeds up, the bypass is over (`transfer/trial.rs`).
3. **A late chunk is asked of someone else,** if another source is several times quicker (`transfer/overdue.rs`).
4. **The planner takes away its duties.** Each node measures its own link (`health/meter.rs`) and reports to its planner, which
   judges a link only while it has more work than it gets through, and as patiently (`health/verdict.rs`). B's lane goes to a faster node.
   B keeps its place in the ring, relays the chunks that C would fetch last, and finishes at its own pace. The fleet's planner judges whole domains in the same way,
   and sends the next domain around one at half speed or less. A planner that judges itself slow stands aside. An early loader that comes back a tenth behind its rack gets no lane.
   Where half of a planner's followers are short of CPU, a link must be four times slower to be judged.
5. **If many are slow, the ring becomes a mesh.** Once more than a fifth of the loaders are slow, each node takes from several
   of those before it at once, and TCP finds the shares.
6. **Storage makes up for a slow holder.** If chunks are to be had only through a slow node, a domain that has never read them may
   read them from storage. A domain reads a chunk *again* only after a failure, as when a link has fallen
   to a twentieth of what it once carried, although it was asked for more (`transfer/drain.rs`), is full with next to nothing (`health/crawl.rs`),
   or cannot carry ballast to an idle mate (`member/self_test.rs`). An agent that has never loaded gauges its own link first (`member/gauge.rs`).
   A lender judges its own link in the same ways. A read that it has not delivered after 5 s and twenty times the usual has failed too, and its borrower takes that back (`member/head.rs`).
   A link whose bytes come in bursts may only be far, and is not taken for full. Each load needs its own evidence, since a link can heal unseen.
7. **If B falls silent,** its planner soon leaves it out of the plan, and after a second *other* domains take over its reads. Its own domain
   does so only on proof: B's kernel shows that the agent is dead or stopped (`transport/src/call.rs`), or the silence lasts 5 s.
   A word about any version ends a silence, and on a slow link so much is allowed as our own chunks could explain.
   Silence counts only beyond the measured round trip, so a deep queue does not look like a death (`health/liveness.rs`).

A link that others flood trickles too. There even the first byte after a rest is late (`health/first_byte.rs`), and the cure is to keep more in flight.
A link that needs seconds for a chunk, and is full of our own, is *swamped*. A load then fetches one chunk at a time, and blames no source for it (`talk/lines/queues.rs`).

A node that two others cannot fetch from, or get bad bytes from, is still fed but feeds nobody for a while. A node that gets
nowhere with its planner's advice goes on without that planner (`health/stall_detector.rs`). If all else fails, a load that is given nothing
for half a minute reads its own storage, or after five minutes if its chain still answers (`member/backstop.rs`).
One that its storage refuses asks every agent that it knows of before it fails, and borrows from any that can read (`member/canvass.rs`).
Operating lists the verdicts as an operator sees them.

### Planners and sites

A planner is an ordinary agent. A domain's planner is its longest-registered agent that answers, and does not stand aside because it is jammed or has just paused. The fleet's planner is chosen
in the same way from the council, a list of up to twenty agents from different domains, which spares most agents from knowing
every domain. One of those that has just paused, or whose link is swamped, names its deputy, who comes next if none of them is ready. A follower stays on the line to any candidate that it passes over, so one that is only late is never taken for dead. Agents remember these lists on disk, so the rule is the same while etcd is down.

A domain keeps a junior planner that most of it follows, or the sound one of a pair, even when a senior comes back. While a domain is between planners, its chunks are granted to no other for up to 2 s.
A grant is withdrawn if another domain turns out to have the chunks.
In a fleet of 17 domains or more, the fleet's planner may only be busy. By agents that have lately had three versions at once, it is kept through 5 s of silence, and a new load waits up to 10 s for its first answer: 5 if it is known to have stopped, and 2 if its machine does not answer.
One that is jammed or paused while it has CPU to spare says so, and is left at once.

An agent that is at work on several versions opens all their lines to a peer on one connection, a *trunk* (`transport/src/trunk`). So a planner has a handshake for each rack, and not for each version in each rack.
A line is opened only on a trunk that has just answered, and a new trunk is raced against one that does not. Tests of a link keep connections of their own.

A domain that cannot reach the fleet's planner joins the next candidate, who passes its conversation on (`talk/proxy.rs`). The planner puts that
domain on the far side of the ring from its own, so both are fed by domains that they can reach. With fewer than two such domains, each side reads a copy.

Planners keep nothing that cannot be rebuilt. A new one first holds a roll call, in which everyone who has anything to do with the version says what it holds and is
reading, and chunks go on flowing meanwhile. Plans are only advice about speed: nothing in `chain` can break promises 1 to 3.

A domain's name may be a path, such as `zone-a/pod-2/rack-17`, and each level above the last is a site. The parts of a site
form a ring, which takes one place in the ring around it. Chunks enter a site at only one domain, its gateway, so about one copy crosses the
site's link. Each site has a council of its own, so a site that is cut off still agrees on one planner.

### Chains for parts

A node may want any set of a version's chunks, and that set may change while it loads. The chunks that the same nodes want form a *slice*. Planners lay out
each slice as they would a whole version, with its own rings and lanes among those who want it. Where everyone wants everything, there is one slice.

Nodes with the same part, a *class*, stand together in a ring, so most get all their slices on one link. A node that wants much more than its successor is gone around,
and carries no lane that a narrower one can. A head reads only what it wants, so heads are dealt to the classes in turn, and only to those whose slices are not all read.
The slices are read abreast (`plan/grants/table.rs`), which keeps both storage and the links busy.
A planner makes about 512 slices at most. Beyond that, a node that wants only some of a slice is fed from its ring and does not relay it, which is slower.

### Many versions

A version costs work only where it is wanted or held, on its planners, and on its lenders. A planner's *index* keeps one line to each
member of its domain, and to each seat if it plans for the fleet. On that line a member lists the versions that it holds, is at work on or has read
from storage, and a seat lists those of its domain. The lines close 15 s after the last load. etcd holds nothing about versions.

Each roll call asks the index, and summons only those who list its version. One who has not answered is waited for as any absent member is, but is called
once for all versions, so a late agent gets no more work for being late. A member is excused only by an answer to a question that was sent after the roll call began.
Of two planners in a domain, the later therefore always hears of the earlier, which promise 5 needs.
In a large fleet, only a few holders of a whole version are summoned, and more if those prove of no use (`plan/roster/suppliers.rs`). Storage is read only once all have been.

Idle agents are summoned only to lend (`plan/grants/recruiting.rs`): up to 16 of a domain that is reading storage, those of up to 16 other domains for a long load that is short of readers, more and more while reads fail, and all before a load
is given up.

The index also runs the *schedule* (`crates/schedule`), which divides `--storage-readers` and `--max-storage-rate` among the versions. Each version's planner tells it
how many servers wait, what is left and who could read it (`plan/grants/share.rs`), and grants nothing until it has answered. A version first gets the readers that it needs to end by the floor,
and the rest go to whichever starts the most servers for each byte. Each has at least one reader, or takes turns if versions outnumber them. One whose last chunks have been granted hands its readers on before they are done.

### Following a tag

`run --follow` and `--adapters` each add a middleware from `python/src/chainload/vllm/` to `vllm serve`. In `following.py`, the API server alone chooses the version, and holds requests (`turnstile.py`).
Each worker leases it from its own node's agent (`staging.py`), and computes nothing until all have loaded it (`swap_worker.py`).
`run` hands down no copy of the first lease, and ends it when a worker says so (`cli/src/commands/run/held.rs`).

### More designs that lost

| design | why | journal |
| --- | --- | --- |
| One ring through every node, or a tree of domains | Too deep; or too much upload | [between-domains](between-domains.md) |
| One ring of domains, sorted by site | What a site read from storage entered it again | [sites](sites.md) |
| A detector for each kind of slowness | There came to be 38, and uneven fleets still broke promise 5 | [old-detectors](old-detectors.md), [slow-links](slow-links.md) |
| Acting on a low rate at once | Every hiccup was a bypass, and the slowest of 400 took 10 to 20 s longer | [patience](patience.md) |
| Reading again after 2 s of silence | A far or queued node is as silent as a dead one | [proof-of-failure](proof-of-failure.md) |
| Hanging up on a late planner, and shunning it | The next call's handshake looked like silence, and far planners stood aside for each other | [planners](planners.md) |
| Summoning every agent for every version | A restart beside 128 adapters took 114 s for 27 | [one-control-plane](one-control-plane.md) |
| Receivers that leave the chain by themselves, with no allowances | Without the sender's word, one detour causes the next: 1.38 floors for 1.13 with latecomers | [receivers](receivers.md) |
| Dealing readers by a version's servers alone | A rare model ended last while storage idled, and small ones waited for large | [schedule](schedule.md) |
| A mesh everywhere | It costs equal links about a tenth | [slow-links](slow-links.md) |
| Hedging with no budget, by a pace counted in chunks | A healthy fleet read up to 1.8 copies from an evenly slow store | [the runs](bugs/P23-slow-reader-of-storage.md) |
| Giving up on a lender after a fixed time | Read chunks twice when it was only busy | [slow-holders](slow-holders.md) |
| Checking errands against the manifest after one miss | Sound loads waited for a slow lender's manifest: 69 s instead of 8 | [errands](errands.md) |
| Rings in strict order of arrival | The first node paid for every arrival | [latecomers](latecomers.md) |
| Deferring chunks by a snapshot | Early nodes starved | [latecomers](latecomers.md) |
| Giving up on storage after a fixed silence | Read chunks twice under load | [reading-storage](reading-storage.md) |
| Making readers of a cached version queue | A restarting worker waits for its own server to exit | [tiers-and-leases](tiers-and-leases.md) |
| Telling every domain of every other, or of only the oldest | Quadratic load on etcd; or many copies when the oldest fail | [control-plane](control-plane.md) |
| Keeping pages ready while idle | No help after a reboot or in a swap; collapsing small pages gains more | [readying-pages](readying-pages.md) |
| A directory of links, and a patch for every Python | Any other program took a late file for an absent one | [gate](gate.md) |
| Blocking `open` with fanotify | Needs privileges, stalls vLLM on headers, and showed zeros when its listener died | [early-start](early-start.md) |
| Bringing a replaced rollout back when the next proves spoilt | One node's view became the fleet's, and each fix bred another bug | [rollouts](rollouts.md) |
| Evicting the least recently used | Thrashes on a cyclic scan | [eviction-policy](eviction-policy.md) |
| zstd on byte planes; fixed-width codes | Six times the CPU; or 6% more bytes | [coding](coding.md) |
| Coding only while the socket has a backlog | A receiver that is short of CPU looks like a full link | [full-size](full-size.md) |
| Leaving chunks to rustls | Its copies cost more than its cipher | [hop](hop.md) |
