# Publishing and reading storage

## What `object_store` does, and what it does not

It signs, lists and writes for every store, and reads from all but directories. Reading its source gave three reasons
to depart from its defaults:

- It retries, even in the middle of a body. Storage is read by permit, so retries are off and the planner decides.
- Its timeout covers a whole request, which fails a slow link. We time only silence: 2 s, doubling while stalls
  repeat and easing back after good reads. A fixed limit would never read a store that always answers later than that.
  Since 02abd81 a silent read is also kept until a probe overtakes it, or six times as long.
- Its directory backend refuses names like `shard#1` and leaves them out of listings, with broken symlinks. A version
  would lose a file without a word, so model files in a directory are walked and read directly.

## Against what the machine can do

8.6 GB of new random bytes for each of three runs, in 16 files on tmpfs, on eight cores of a machine busy with other
work (load average 39 to 53 on 32 cores), before 53c1c2d. That noise is why the reference tools ran beside it. Reads are by
`examples/read_speed.rs`, in 4 MiB chunks, each checked. HTTP is nginx on loopback, on the same cores.

| | GB/s |
| --- | --: |
| **`chainload publish`** | 12.6, 12.7, 13.7 |
| `b3sum` | 12.2, 11.5, 12.2 |
| eight `b3sum --no-mmap`, one thread each | 16.3, 11.9, 16.1 |
| eight `cat`, hashing nothing | 25.9, 20.9, 25.8 |
| **directory, 1 read in flight** | 2.2, 2.3, 2.2 |
| **directory, 8** | 7.3, 6.7, 12.8 |
| **directory, 32** | 7.1, 10.6, 8.1 |
| **HTTP, 1** | 1.0, 1.1, 1.2 |
| **HTTP, 8** | 1.1, 1.9, 1.8 |
| **HTTP, 32** | 1.1, 1.6, 1.5 |
| one `curl`, keeping and hashing nothing | 2.4, 2.7, 2.6 |
| four `curl` | 4.3, 4.6, 4.1 |

Publishing keeps up with `b3sum`, so at the 2 GB/s that our target's storage gives one server, storage is its limit.

HTTP falls short of the machine, and of that 2 GB/s. All connections shared one thread, and a profile put
that thread's time in two copies: out of the kernel (24% of all samples) and into the chunk's buffer (15%). The guess
that fresh buffers were faulting was wrong: with `malloc` told never to give memory back, three runs gave 0.96, 0.98 and
2.03 GB/s against 1.00, 1.04 and 1.44. Since 53c1c2d an agent spreads heavy reads over up to eight threads, and
reads straight into the tier. The figures above are what one thread could do before that.

S3 was tested for correctness only; `s3s-fs` is too slow to measure against.

## Later: a probe that gets through proves little

On an uplink narrow enough to drop packets, healthy reads were silent for over 2 s while a probe on a new connection
was answered: 0.011 copies read twice with no fault, which breaks promise 5. Since 7a01551 a read is dropped at once
only after two probes have failed, which means an outage. Otherwise TCP gets four times as long. Heads also keep half a
chunk less in flight. The same run then read nothing twice. The cost is that one hung request holds its chunk for 8 s.

## A lent chunk that stalls

One of 48 lone loads on kernel-shaped links read a chunk twice with nothing failed. Fifteen lenders filled the loader's link,
and one stream got no byte for 3 s, we suppose while TCP backed off after losses. The loader gave up and asked again.
It now calls the lender afresh, and goes on waiting if that is answered (8f817c5). Of the next 192 loads, three stalled
so and none read twice. The price is the wait: the slowest of them took 8.0 s, where 5 is usual. A lender that kept its
last chunk for a second try would avoid both, for memory that it does not have to spare; that was not built.

## A directory that hangs

Reads from a directory had no limit, because a call stuck in the kernel cannot be called back. A [review](independent-check.md) showed the price: with one
idle agent's mount hung, its healthy rack-mate finished none of six loads. The lender passed every probe, and said "still reading". A fellow loader
with a hung mount was worse, and always had been, since nobody takes back a read in flight. Both broke promise 4.

| option | why not |
| --- | --- |
| Limit the lender's read | Leaves the fellow loader |
| Limit each read, and try again | Each retry waits out a doubled limit and strands one of the eight threads that the cache needs too |
| **Stop waiting when the whole mount is silent, and then fail at once** | Kept (a899c94, `store/src/mount.rs`). The others were not built |

Reads run on a pool of their own, at most 24 at once. We first started a thread for each, and loading 6.3 GB from a directory in memory took 2.7 to 3.3 s
against 2.2 to 2.5 s before; with the pool (1206294) it takes 2.2 to 2.6 s (four runs each, in turn).

A hung mount now costs its fleet 12 s, as an unreachable HTTP store does.
The new cluster test, with one hung loader and one
hung lender, passes in 12.6 s, and was still waiting after 120 s without the fix. Named pipes stand in for the mount; NFS itself has not been run.

## A lender checks its store first

An idle node with a hung directory still cost a loader 12 s, and three times, on a crowded machine, 19 to 28 s on the next version. We expected
a store that is known to hang to fail at once. But after 6 s it gets a trial, and a lender's first call reads the version's record. If only the
model's folder hangs, that works, the store counts as well again, and the chunk's read waits another 12 s. A pause between the two loads of the
checker's `mounts` shows it every time. We did not see 19 to 28 s again; a crowded machine would supply both the pause and the rest.

| option | why not |
| --- | --- |
| Give up on the lender's read sooner | A store that is only slow would be read twice, against promise 5 |
| Refuse while the store is known to hang | Leaves the first 12 s, and nothing would try the store again |
| **Begin no chunk until the record is read and the file opens, and refuse after a second** | Kept (`relay/src/origin/precheck.rs`). The others were not built |

A refusal reads nothing twice, so it needs no proof of failure. The check is made once for each connection, and again after a failed read.
A late one runs on, and patience grows by twice what it took: a slow lender may be the only node that storage lets in.

| a load that takes 1 s, beside a hung directory (debug builds, shared cores) | cases | before, s | after, s |
| --- | --: | --- | --- |
| on an idle node | 3 | 12.1 | 1.1 to 1.2 |
| the next version, at once | 3 | 1.1 to 1.2 | 1.1 to 1.2 |
| the next version, 7 or 19 s later | 4 | 12.1 | 1.1 to 1.2 |
| on a fellow loader | 3 | 12.0 to 12.1 | 12.0 to 12.1 |
| the next version, 7 or 19 s later | 4 | 12.1 | **12.1** |

A loader's own reads are not checked first, so the last row is still over the checker's 10 s, which it meets only because it does not pause.
A lender whose directory hangs after the check also still costs 12 s, as its read may have begun.

## Opening is a step of its own

The lender's check had the right idea in the wrong place: it is safe to give up on anything that has not begun to read. So the directory store now opens
and reads in two steps (`store/src/backend/mount.rs`). The relay gives the first a second of silence, and the second still gets 12. That holds for every chunk,
record and manifest, on loaders and lenders alike, and the lender no longer opens a file to check it. Commands that a person waits on give both steps 12 s.

| option | why not |
| --- | --- |
| Run the lender's check before each of a loader's reads | One more round trip for each chunk, and one at a time |
| Always count the first byte as part of opening | A mount of an object store fetches megabytes for that byte, and may take over a second: they would be read twice with no failure |
| **Count that byte only while an earlier call is still stuck** | Kept. The others were not built |

The last is how a node remembers a mount that opens files and hangs on reading them. Before, a good read of the next version's record cleared its name.

Two agents loaded three versions of 16 MB, 8 s apart. These are the healthy one's waits in three runs, with debug builds on shared cores.

| what hangs on the other node | before: first version, later ones, s | after, s |
| --- | --- | --- |
| a loader's model folders | 11.9, 11.9 | 0.9 to 1.0, 1.0 |
| a loader's whole store | 13.4, 1.4 to 1.5 | 1.4 to 1.5, 1.4 to 1.6; but 5.1, 5.0 in one run |
| a loader's reads, but not its opens | 11.9, 11.9 | **11.9 to 12.0**, 1.0 |
| a lender's folders, or its whole store | 1.0 to 1.1, 1.0 | 1.0 to 1.1, 1.0 |
| a lender's reads, but not its opens | 12.0 to 12.1, 12.0 to 12.1 | **12.0 to 12.1**, 1.0 |

The 5 s were another bug, which the old build showed in 7 of 16 further runs. A planner sent one node to storage for the manifest, and when that failed, it sent the
same node again if its address came first. The others waited until they asked storage unbidden. The node that storage has failed least now goes first.

A read that is in flight when the hang begins still costs 12 s. From outside it cannot be told from a slow one.

## Ten gigabytes a second

A load read on four threads at most, and started one for each 4 MiB in flight. Raising that limit alone would give a slow bucket as many threads as a fast one,
since both have many reads in flight. So beyond four, the count follows the CPU time that the threads use, up to 24 (`relay/src/origin/crew.rs`).
A directory's chunk was read into a new buffer, and then copied and hashed on another thread. Now the watched thread does all that, a megabyte at a time. It holds the
chunk's slot only between calls, so a mount that hangs cannot keep it. Reading straight into the slot would save a copy, and lose that.

These are from `scripts/measure-storage BINARY 12`, in turn on 32 quiet cores that nginx shared. HTTP and HTTPS gain only from the threads, and the directory only from the second change.

| GB/s (CPU-s a GB) | a2ab202c | a506d6af | the same, packed |
| --- | --- | --- | --- |
| directory | 5.4, 6.0, 6.0 (0.92) | 10.6, 11.3, 14.3 (1.29) | 10.7, 13.9, 13.9 (1.03) |
| HTTP | 4.4, 4.9, 5.2 (0.81) | 13.1, 13.8, 14.4 (1.22) | 14.2, 14.8, 15.8 (1.14) |
| HTTPS | 2.5, 2.9, 3.0 (1.35) | **7.3, 8.0, 7.9** (1.82) | 7.5, 9.4, 9.6 (1.61) |

HTTPS misses 10 GB/s. Each GB also costs 35 to 50% more CPU than on four threads. We guess that virtual cores share real ones, and that threads contend for new pages; it was not profiled.
In an earlier run, a packed load from the directory gave only 2.8 GB/s just after packing, probably on memory that the virtual machine had let go cold. The script now warms it again.

## A connection that gets no answer

`object_store` builds its own client, and offers no way to race connections. It turned out to need none for most reads: while a connection is being made, its request takes
any other that falls idle. What has no other is a load's first request, for the record or the manifest. Those are not chunks, so they are simply sent again after 0.5 and 1.2 s.
A chunk's read that is alone on its thread still waits 3 s for a dead path, or 10 s with TLS. The gain was not measured in a fleet.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Kinds of store**

Directories, HTTP, HTTPS and S3 (against `s3s-fs`) are tested by `scripts/test`. `scripts/test-clouds` adds Azure
(against Azurite) and loading from GCS (against `fake-gcs-server`). NFS, publishing in GCS and the real clouds have not been run.

Agents and `resolve` need only `GET` and `Range`; answers may be streamed, with no `Content-Length`. `publish`, `tag` and `versions` list or write, so for an HTTP store
give them the directory or bucket behind it. The web server must not hide `.chainload`. They give up a request to a bucket
after 30 s of silence, plus a second for each 16 KiB that it sends, and make it up to seven times. A bucket must support ListObjectsV2. `versions` names a damaged tag or record, lists the rest, and exits with 1, or with 77 if one is denied.

**How fast one node reads**

An agent reads on up to four threads for each load, and on up to 24 while those are busy. These rates are for 12 GB of BF16 in a tmpfs, on 32 virtual AMD EPYC cores that
also ran nginx. Each range is of three runs of `scripts/measure-storage`. There, `publish` ran at 20 to 25 GB/s, and at 5.2 to 5.8 with `--pack`.

| store | GB/s | with a pack |
| --- | --- | --- |
| directory | 10.6 to 14.3 | 10.7 to 13.9 |
| HTTP | 13.1 to 14.4 | 14.2 to 15.8 |
| HTTPS | 7.3 to 8.0 | 7.5 to 9.6 |

**When storage fails**

A chunk's read is one request. Timeouts, broken connections, 429 and 5xx are tried again by the agent, with backoff. A refusal such as 400 or 451, or a
wrong range, counts as a forbidden file does, unless it is AWS's way of throttling. A read that nobody else can replace is never given up while bytes come, however slowly.
With any kind of store, a node drops a late read once a peer can supply its chunk.

Over a network, connecting may take 3 s, or 10 s with TLS. A read that waits for that takes any other connection that falls idle. A request for a record, a manifest or
a pack's index is sent again on other connections after 0.5 and 1.2 s, and the first answer counts. After 2 s without a byte, the agent asks for `.chainload/probe`, which need not exist:

| the probe is answered | the read is dropped after | or, while stalls repeat, up to |
| --- | --: | --: |
| at once | 8 s | 256 s |
| after an outage | no more time | |
| never | 12 s | 24 s |

One dropped read at a time is left open, and if it is answered after all, later ones get
twice as long as it took, until the store is quick again. So a slow store is read in the end, but its first chunks are read twice.

A directory has no probe: a read is dropped once no call into it has made headway for 12 s, or for 1 s if the file
has yet to open. Both limits grow to fit a slow directory. Further reads then
fail at once, so that other nodes do the reading, until a stuck call ends or a trial gets through. Trials come every 6 to
30 s, and more seldom once dozens of calls are stuck for good.

Before an idle node reads for a loader, it looks up the version. It refuses if that takes over a second,
plus twice what it took last time, and the loader goes on without it.
