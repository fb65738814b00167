# What 0.2.0 fixed

This is the list as it stood at that release. Each fix has its file in [bugs](bugs/README.md).

**Wrong bytes, and lost leases**

- Root's writes could reach a later reader: through a mapping, a second link or `/proc`, while that reader waited, or while the agent was down. So could a half-filled file that was deleted, or a replaced tier's folder.
- A reader that was root could open a half-filled file. A reader could be served while a mended file did not open yet.
- Under `--early`, a Python engine could take a late file for an absent one, and serve a wrong model.
- Under `--early`, Python resolved a late file to a path without its name or neighbours, and copied or archived links in place of files.
- Python's `wait_for` of a folder returned at once. It now raises `NoSuchFile`, as it does for a path with `..`, and `has_arrived` is false of both.
- A lease ended too soon where the agent could not see its command. So did Python's at an `exec`, when its process closed its descriptors, or when a copy of a `Model` was closed.
- A memory tier could pass its cap after `chown -R`, while the scrub read an evicted file, or if the agent started short of descriptors.

**Confirmed, and then lost**

- A power cut could undo `publish`, `pin`, `unpin`, `evict`, `prefetch --tier disk` or `prefetch --cancel`.
- A pin could go with its copy, and an `unpin` could be undone by a tier that had been off.
- A disk tier that was cleaned out or mounted late lost its pins. It, or a copy with no record, still counted as staged. One load evicted every copy from a read-only disk, and a passing read error cost its chunks until a restart.
- What a disk that was mounted late held stayed unknown until a restart. A tier that had been off undid `evict`. A disk that hung under a backup was not reported. On XFS the disk tier passed its cap.
- Nothing said so when a disk that hung kept its replacement from being used. The chunks of an unmounted disk were called rotten.
- Mounting a disk undid an `unpin`. A copy whose marks had been zeroed counted as on disk. A version that was leaving memory could displace a staged one.
- A write that the disk had lost during a long load could count as staged. A load that waited for storage could keep a pinned version off the disk. A disk that was mounted late and read-only undid an `unpin`.
- A refused load deleted the kept part of a spread version. A move to the accelerator that ran out of space lost the version, and `evict` during one blamed the disk.
- A `run --with` that had waited for another version took its own back from the accelerator. A pinned version lost its path if the agent died as it moved up.
- A read error deleted a copy on disk. A restart, a reader, a promotion or mending could displace a staged one. Turning off a memory tier deleted the other part of a spread version.
- A version was lost when a link that it was published through moved on. A cancelled or replaced rollout could return, and one that could not work replaced a good one.
- A second `publish` or `tag` under a strict umask locked agents out of a version. An entry that is replaced now keeps its readers, so a private one keeps its group and ACL.

**Success that was not true**

- `prefetch` and the fleet commands could exit with 0 though a node had not obeyed, and listings could leave nodes out.
- `publish` could take the wrong folder, miss a file that changed, or publish a compressed layer or an unusual tar wrongly.
- Versions that fit together could be refused, or retried for ever, under `run --with`.
- `evict` could say "loading" when nothing was, or when the load's last reader had ended. A read that a lender was refused counted as a second read. A lone agent warned when it read what it had just evicted.
- A peer, storage or the disk was blamed for root's write into a file that was being loaded. Storage that was a second away was called unreachable.
- `publish --upload` did not check what it read back. A bucket's tag could go back when an abandoned request landed late; a tag there may now end in spaces.
- A login that was not found passed for a version that was not, and an answer with no length that was cut short for damage.
- `versions` left out an entry that it could not look at. A store that was unmounted in mid-load passed for a spoilt or unpublished version.
- `doctor` passed a version that pins or the size of its files kept out. No alert fired for an early load that failed or was slow.
- One mistyped name made every idle agent report failing storage, and a mistyped digest hid a true report. A store that kept a short digest waiting was not reported. `ChainloadAgentDown` ended by itself after an hour.
- Progress showed a wrong rate, and blamed upstream nodes for every wait.

**Security**

- A writer to etcd, or a user who took an agent's port, could pass a handshake on, and get models without the secret.
- A peer that knew the secret could freeze an agent with one message, take all of its descriptors, threads or memory, fill its log, stop it lending, or answer `status` for any node.
- One user could keep others off the socket, fail their short digests, or take the agent's time and memory. Readers of `/proc/locks` slow loads less, and `ls` and `evict` no longer read it.
- A writer to etcd could freeze every agent with two keys, or with many members or rollouts. Agents now [read only so much](../docs/concepts/security.md#limits-on-peers), and stage 128 rollouts at once. Members that never answer still delay a cold load.
- Rollouts that waited for room beside many cached versions could take all of the agent's thread. They now look less often, and may notice room up to 20 s late.
- Small manifests in the store, and answers to `describe` that nobody read, could take gigabytes. A load now fails if the manifests of waiting loads fill 1 GiB.
- With mutual TLS and no secret, a flood from many addresses kept far members out. Those that have called before now get in.
- A peer could take the agent's thread with requests for a small chunk, or fill its state folder by unpinning made-up digests.
- A user who took every port could keep the agent from starting.
- `ls` and `evict` showed readers' arguments, and the log could show a password. A name in etcd could put escape sequences on an operator's terminal, or in the log.
- Mending, `--compile-cache` and the removal of a copy could follow a link. A crafted manifest could take 750 MB.

**Loads that hung or failed**

- A load could wait for ever on a holder that kept pausing, or on a planner that named no source or had set a tiny cap, and might never get its manifest.
- A node on a very slow link could begin the same chunks again for minutes, while its rack waited. It could also take sound peers for failed, so that chunks were read twice.
- So could a domain behind a very slow uplink. A whole fleet could wait minutes for a chunk that a distant node had been told to read.
- A link that had healed was still taken for fallen in its next load. One that moved far away in mid-load was too, which is now rare.
- A collapsed link could set a healthy node's pace for a whole version, and frozen borrowers could stall another node's load.
- A load could fail while a busy or slow peer could still read for it, or when two nodes each lacked a different file.
- So could it while an idle node could: if another idle node could not reach storage, if another node had named the version wrongly, if the manifest took a few seconds to read, or with a low `--max-storage-rate`, a small `--storage-readers` or many versions at once.
- A load of a bad source hung while other nodes kept retrying it or arriving. It still can if their tries leave no gap. A load could fail though a peer held the version, if the senior agent had `--cross-domain false`.
- A node that read storage slowly held up every domain for the chunks that it had begun. Another domain that is loading now reads them.
- A node whose store directory hung, or that could not reach storage, cost the others 5 to 12 s or more with each version.
- A load waited for a place that was down, though the version had another. After `open(early=True)`, a file of a load that had failed could be awaited for ever.
- A load timed out if its newest place hung on a mount of its own. The Rust client could not cancel a load while the agent was silent.
- A load that storage refused failed within 2 s if the node that could feed it was far away, or one in that node's rack had just died. It now waits up to 15 s for the absent, so a bad source or a mistyped digest fails that much later beside them.
- A rollout and a short job whose versions did not fit together evicted each other without end. The rollout now rests between tries, for up to an hour.
- A reader that needed a prefetch's room waited for that one's slow reads. They are now given up after 3 s, and those chunks are read again. A plain `run` that fitted waited for a prefetch's long demotion of another version.
- Jobs with `--compile-cache` could starve a queued reader.
- A Python `open` that had timed out went on if the process had forked. A slow `on_progress` delayed a load, and now skips old reports.
- A load that storage refused failed after 10 s beside a reader that was getting 503s. It now waits 45 s, so a bad source can take that long to fail too. More idle nodes are tried, and a slow one is no longer cut off after 2 s.
- The only mate of a planner that sent wrong bytes read most of a version from storage, though another domain held it. It still can in two domains of two.
- A domain could read a chunk twice with nothing failed, in several ways.
- Straight after an eviction, `run --early` waited for a dozen chunks of weights before it got its small files.
- Small loads could make prefetches crawl. A reader could wait for a prefetch of its own version, and a compile cache could deadlock with its own model.

**One node**

- A disk that is read-only or hangs stopped the agent, its start or its successor. Readers went on waiting for an agent that was killed meanwhile. A pause, or a large sync on btrfs, was taken for a hang.
- A hung `--registry-dir`, token file, name look-up or Docker credential helper stopped loads.
- The agent died if it could not start a thread, or if a file was cut short while it filled. A load that waited for storage stopped the scrub.
- Loads failed after `chattr +i` on a sound file, after root deleted a version's marks or changed its folder's permissions, or while it was being mended.
- A copy that had once run out of space was dropped whole for one rotten chunk.
- A spread version kept its space if the RAM tier's folder was deleted. With a strict umask, other users could not read the default tier.
- As process 1, a waiting `run` ignored SIGTERM. An ignored SIGPIPE was not passed on. Without inotify, `run --early` showed no file until the whole version was there.
- The chart did not start on IPv6 nodes, nor after its RAM tier was made smaller than what it held.
