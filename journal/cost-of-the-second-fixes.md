# What the fixes since 55530738 cost

Release builds ran in turn on 32 idle cores of AMD EPYC, three times each after a warm-up. One agent had 300 files of 4 MiB, with its store and its tier in a tmpfs.

| milliseconds | 55530738 | fabf4159 |
| --- | --- | --- |
| 200 cached `run`s | 3,629, 3,798, 3,630 | 3,740, 3,567, 3,776 |
| the same for a part of 111 files | 3,380, 3,620, 3,471 | 3,537, 3,582, 3,673 |
| a cold `run` | 388, 388, 484 | 435, 395, 457 |
| `tag` | 150, 155, 156 | 487, 518, 519 |

Only `tag` differs by more than the noise. It now [hashes every file's last chunk](bugs/B8-tag-vouches-for-lost-weights.md), which here is everything.

A later build ran in the same way, with no warm-up. The hop is `testing/machines/hop.py BINARY mb=8000,cores=32`, twice in each run.

| | 55530738 | a588bff3 |
| --- | --- | --- |
| 200 cached `run`s, milliseconds | 3,550, 3,722, 3,669 | 5,288, 4,706, 4,646 |
| an encrypted hop, GB/s | 9.7, 11.3; 11.0, 10.8; 11.1, 11.5 | 9.8, 9.4; 13.1, 13.2; 11.7, 11.9 |

So a cached `run` takes 23 ms, where it took 18. The likely cause is its last look (C5), a further request that checks every file, but we did not time that alone. The hop's ranges overlap.

## The restart with faults

An outside judge ran 400 real agents on 32 idle cores, scaled down, with each build in turn with 55530738. These are the seconds until the last healthy server served. The limit is 90.

| build | seed 611 | 612 | 613 | 614 |
| --- | --: | --: | --: | --: |
| 55530738 | 86.5 | 87.5 | **99.9** | 87.1 |
| fc9e41d3, without dcc1d6db | 88.9 | 88.5 | **90.2** | **91.8** |
| 55530738, again | | **99.0** | 85.2 | **103.4** |
| 6a98dac2 | | 86.3 | 87.8 | 88.5 |

A good night may be a second or two slower than before, and storage is read 1.04 to 1.05 times, against 1.02 to 1.05.

12ddd462 then ran alone, on six more seeds. The host had other tenants, so each run has the seconds for which its 32 virtual cores waited for real ones, over about 210 s.

| seed | 611 | 930101 | 930102 | 930103 | 930104 | 930105 |
| --- | --: | --: | --: | --: | --: | --: |
| serving | 86.0 | **90.9** | **109.8** | 89.3 | 86.9 | 88.2 |
| cores' wait | 10 | 123 | 472 | 84 | 19 | 17 |

The times follow that wait, but that does not show it to be their cause. The six small scenarios of N1's causes each kept their limit, in one run each.

a588bff3 ran each of these once:

| scenario | seconds | cores' wait | verdict |
| --- | --- | --: | --- |
| the restart with no fault | 88.0 | 28 | **missed** the judge's 86 |
| with faults, seed 930102 | 91.6 | 31 | **missed** 90 |
| tiers | 8.3 cold | 86 | kept |
| split replicas | 37.4, and 39.2 with faults | 19 | kept |
| twenty models | 56.3 | 1 | kept |
| a storm of adapters | 28.5 | 6 | kept |

The restart with no fault then ran in turn with 55530738. The cores' wait is in brackets.

| build | seconds until serving |
| --- | --- |
| 55530738 | 86.5 (10), 85.6 (15), 85.8 (21) |
| 7d08f663 | 88.3 (23), 89.0 (19), 90.0 (64) |

So the fixes had cost it about 3 s, and 6% more CPU. Two causes were traced: [searches of every process](bugs/N17-early-start-searches-every-process.md), which are gone,
and [a rule that makes the first racks wait longer for later ones](bugs/N18-first-racks-wait-for-later-starts.md), which stays. After that:

| build | seconds until serving |
| --- | --- |
| 55530738 | 86.3 (4), 86.3 (14), 87.4 (39) |
| d6c62f3f | 87.3, 87.9, 87.2 |

**So they cost about a second,** and 3 to 7% more CPU for each GB. All six runs missed the judge's 86 s. d6c62f3f then ran alone with faults. The first three waits include a run above.

| seed | 611 | 612 | 613 | 614 | 940401 | 940402 | 940403 | 940404 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| serving | 87.0 | 87.9 | 88.2 | 89.6 | **91.3** | 89.1 | 88.9 | **113.3** |
| cores' wait | 26 | 27 | 111 | 93 | 75 | 33 | 41 | 246 |

Neither miss was traced or run again. In the last, the slowest healthy node had its weights after 74.3 s, just before the slowest that was struck. So it may have waited for one, and the host's load may not be the cause.

## Costs that are known from reading

- With `--cross-domain false` and a silent senior, a domain that reads alone has only its share of the cap for 5 s (P7g).
- Under `--max-storage-rate`, a denied load for which no planner finds a lender may get only a fortieth of the cap (N8f).
- While another agent's record of uses is dated in the future, each start of an agent that shares its folder begins `gc`'s grace again.
- A load waits up to 10 s if one under another name of its digest is stuck before its first chunk.
- A backup that must trim idle files waits until no load is restoring, and takes no leased file (D21c, D21d; both came from D21a's fix, and no release had them).
- With `--cross-domain false` and a silent senior, a domain that reads alone has only its share of the cap for 15 s (P7g).
- Under `--max-storage-rate`, a denied load for which no planner finds a lender is slow: among 400 agents it gets a 2,000th of the cap (N8f).
- A hopeless load takes up to 30 s longer to fail if an agent that supplied it has gone for good (N8c).
- If an agent is killed between a use and its write (about 0.1 s), `gc` keeps every version for one more grace. Each write of the uses is synced in the background; its effect on a busy disk was not measured.
- A wrong name for a cached version costs up to 128 small reads of storage, where it cost 16. A store that hangs delays an agent's start by 0.25 s.
- The first start after plain `tar` has restored a coded copy always takes a small read for each chunk. Evicting an immutable copy first calls the gate's service, for at most a second.
- A Rust lease on ranges makes one call for each range, and a process's leases take up to 16,384 more mappings.
- A load that needs the room of a stopped gate's files waits until that gate is continued or killed, and so do those queued behind it; `evict` fails meanwhile.
- An exit with a Rust lease in hand, or Python's `os._exit(0)` with a model open, takes the last look: 2 s for a frozen agent, and a hash with none. Python's `open` wraps `os._exit` for that.
- A replacement whose files storage cannot all confirm in 90 s is refused: cancel the old rollout first. A rollout that keeps failing is retried, at last every 30 minutes.
- A load that fails first calls each agent that it knows, and can take up to 30 s longer beside one whose read hangs. A node that reaches no peer begins to read storage up to 1.6 s later.
- `gc --delete-files`, also in a dry run, hashes one kept copy of each file that a going version may share. An upload has at most 32 parts on their way, where it had 64 or 128. Neither was timed.
- `gc --delete-files` asks the fleet once or twice more for each folder. `tag` lists a folder whose files it may not read. None of this was timed.
- `run --tier accel --only` may evict an idle version to save a fetch (D6a).
- A start whose restored disk copies pass the cap first makes one small read for each chunk (D5c). Not timed.
- One more `rename` for each file of a load (L6g). Not timed.
- A load on a memory file system that others have filled fails 10 s later (D5d).
- Under TLS with no secret, each call costs one more signature and two checks, and shows the caller's certificate to an observer who has the CA's public key. Each wake of a trunk reads the thread's clock twice, and its time now counts against the peer's half of the thread (not measured on a region).
- A compile cache's copier that hangs keeps the folders that `run`'s caller had open (H39d).
- `scripts/test-kubernetes` has 38 tests where it had 22, and runs once for each kind of gate.
- A compile cache is copied by a helper process, with a round trip for each step (not timed).
- While root's `run --early` is stopped, a killed gate holds up its other readers, as a stopped gate does.
- After a failed read, an agent asks storage again every 30 s, for up to 15 minutes. A file that hangs for a day under a waiting load costs about 22 threads.
- A listing takes 2 s for every 256 silent nodes. Each agent makes one small read of etcd when peers arrive, at most every 4 s with 40 peers in view.
- With `--enable-lora`, each operation of a load passes through Python. A classifier, or a model on vLLM's Transformers backend, builds its outline once more at the start. Neither is timed.
- Python's keeper reads one file in `/proc` a second for each thread of its reader and that one's descendants, and lists the descendants' descriptors.
- With several places, a lender's errand for a node whose storage fails makes one more request if its read takes over a second, and fails up to 2.5 s later.
- A store directory that hangs altogether costs up to 256 more threads.
- A part whose file has been mended may wait up to a minute for its turn beside other parts. While one part goes first, its node reads ahead without limit, and other nodes' early readers share the front of the queue with it.
- Refusing a wrong name for a cached version asks up to 16 peers, for at most 3 s.
- An early load that starts up to a fifth of the version late no longer gives way, so earlier loads may wait that long for chunks that pass through it (N1).
- A large fleet leaves an overloaded planner sooner, if that takes no call for 2 s or answers no handshake for 5 (N15). No real region was run with this.
- With parts, a rack that is cut from the fleet's planner may read from storage what a third rack has (N3).
- On a CPU under `--adapters` or `--follow`, linear attention's kernel is called once for each prompt of a batch. A plain start reads about 64 values of each parameter. Neither was timed.
- A pack or a difference in a directory speeds up agents of another user only with `--packs-guarded`. `tag` makes two more `HEAD` requests in a bucket. A cached version's new name costs one request, or 3 s if the store hangs.
- `run`'s keeper reads one file in `/proc` a second for each of the command's threads.
- While no agent answers, the end of a successful `run`, `Model.close` and dropping a `Lease` hash the reader's files on all cores (not measured; the agent takes 0.35 core-seconds a GB).
- A new part of an immutable version waits while `chainload gate` is down, where 55530738 started it at once.
- A container ends whole if any of its processes is in a gate that dies. One with a mount inside its volume stays in the gate.
- Each start of a rollout sends every agent a log of 29 bytes for each live rollout and for up to 256 ended ones. Each registration reads two more keys. `prefetch`, `--cancel` and `forget` wait for one synced file. None of this was measured on a large fleet.
