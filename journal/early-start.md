# Starting the engine before its weights

The goal is a server that is *serving* within 90 s. With an engine that takes published times (22 s to boot, 21 s to copy to its
GPUs, 39 s to warm up), 400 servers took 137 s: 55 s of transfer, and then 82 s of engine. The transfer alone could not close
that gap, so the two had to overlap.

## The gate

A reader must never get a file that is not verified, whoever dies. The first two rows were tried by hand; the others were weighed on paper.

| gate | what goes wrong |
| --- | --- |
| fanotify, before the content is read | The kernel refuses it on a tmpfs. |
| fanotify, before `open` | When the listener died, the reader got zeros. It also needs privileges. |
| FUSE with passthrough | It needs privileges, and the mount dies with its daemon. |
| any gate that blocks `open` | vLLM opens every shard for its header 17 s into a 53 s boot, so it would stall there. |
| leaving files out until they land | An engine that lists the directory loads part of a model. |
| renaming each file over a placeholder | A listing that runs meanwhile may skip the name. |
| **a directory of links that never changes, each leading to a link that is made once the file is verified** | An engine must wait by itself, and `stat` says that the file is not there. |

The chosen gate is shut unless somebody opens it, so it needs no live process. Plain loads never make the links.

Its flaw is real. We expected an engine that knows nothing of us to fail on its first `open`, and vLLM and transformers do. But vLLM's
source also asks `is_file()` before it reads headers, and before an embedding model's projection, and on a "no" it carries on with a
guess. If the shards then land before it opens them, nothing fails. No kind of file passes `stat` and fails `open` with ENOENT, so the
gate cannot prevent that, and the documents warn of it.

The same finding shaped the plug-in. The plan was to patch vLLM's loader and its header reader. A check that we missed, or that a later
release added, would then have given a wrong model in silence. So the plug-in wraps `stat` and `open` for the whole process instead, and only
acts on ENOENT for the version's own files. What it misses is native code, which fails loudly.

## Who keeps the load going

`run` becomes its command, so no client is left to hold the request open.

| option | what goes wrong |
| --- | --- |
| a helper process holds the request | If it is killed, the engine waits for ever. A Python caller needs a thread. |
| **the agent loads whatever is leased and unfinished** | It must look at the lease ten times a second. |

A helper remains, only to print the cause and send SIGTERM if the load fails ([since replaced](ending-a-failed-start.md)). Two rules followed. A lease keeps the whole
reservation, or a restarted agent would give the unfilled part to another load. And the resumed load passes the queue, or it would wait
behind a load that is waiting for its reader to exit.

## Headers

| option | what it costs |
| --- | --- |
| fetch each shard's first chunk first | 4 MiB a shard out of turn: 5 GB for 1,200 shards, before the engine can go on |
| a separate object, proved against each chunk's BLAKE3 tree | Versions keep their digests, but it needs its own way through peers and storage. |
| **in the manifest** | About 130 bytes a tensor. Publishing old files again gives a new version. |

The manifest already reaches every node, verified, before anything else. A version with no safetensors keeps the first format and its digest.
`publish` checks each header against the chunk hashes, since a remote source could answer a second read differently.

## One path for a version

The path used to end in the replica's number. It is now a link named for the digest. A version can have two replicas in memory while it is
promoted, and then the link moves under the first one's readers. Moving it back when the second is evicted would race with their `open`, so the
second inherits the first's leases. That keeps two copies for longer than before, in that one case.

`/proc/self/fd/N` would have been the same even across versions, but vLLM's workers do not inherit descriptors.

## Several versions

Admitting them one by one deadlocks when two readers each hold half. A lock around such admissions still deadlocks with a single load that
queues between the halves. So a group takes one place in the queue, holds nothing until the planner says that all fit, and lets go if one then does not.

## What the kill tests found

One test kills the agent between every two changes to a tier. Another kills the agent, `run` and the watcher at each message and each file.
The first found that a file in the other memory tier was marked as finished before its link was made. After a kill between the two, it stayed
shut until the whole version had arrived. The link now comes first.

## Order

A hint tells the chain that a reader takes files as they land. Honouring it on each link was not enough. Storage is read far ahead of the links, and
what a head had just read was relayed first, so the first fifth of the model was whole only after 16 s of 17. And `tokenizer.json` sorts after the
shards, so storage gave it last, and an engine could not start until the end. The planners must grant such files first.

Strict order is wrong for latecomers. These are single runs on a busy machine, with 16 real agents, a transfer whose floor is 16 s, and a second
rack that arrives 4 to 8 s late. The figure is the slowest server's seconds to serving, where about 20 is the best possible.

| a latecomer fetches | serving |
| --- | --: |
| **first what those ahead of it lack, lowest chunk first, and then the rest in order** | **21.5 to 22.2** |
| the same, but only for the node furthest ahead | 22.4 |
| the same, but in strict order if it is within an eighth of the model | 22.9 |
| the same, but every fourth or eighth fetch in its own order | 24.0, 24.7 |
| in strict order | 29.4 |

In strict order the first rack finished 10 s late, probably waiting for chunks that the late rack had read from storage and was in no hurry to pass on.

## Measured

`scripts/measure-serving` starts vLLM 0.32 on the CPU, with SmolLM2-135M in nine BF16 shards, on a new node each time. Its one source is a peer
whose rate makes the transfer take 45 s. The machine was busy, with a load average of 14 to 33 on 32 cores.

| seconds from launch to the first token, in turn | |
| --- | --- |
| plain | 80.5, 78.6, 84.0 |
| `--early` | 51.8, 50.2, 50.4 |

Every run gave the same text.

With 400 real agents, BF16 weights and the stand-in engine, one run on the busy machine had the median server serving after 86.5 s, and the
slowest after 115.5 s, where 82.3 s is the best possible. The cause of that tail was not found.

We could not get a GPU, so the loaders' figures in the documents are other people's.

## An engine that is ready in 10 s

Nothing then hides the transfer. 400 servers in 143 racks should serve within 41.4 s, and at a506d6af they took **45.5 s**, in one run on one machine.
Its 32 cores were 0 to 2% idle from about the tenth second to the end, so that run needs less CPU before anything else.

The simulator charges no CPU, and takes 44 to 46 s too. Plain loads there end after 40.4 s, and early ones in 25 whole racks after 38.6. So order costs about 4 s, but only in a long ring.
Two changes were tried, on an earlier build whose agents used a tenth more CPU, and started over 4.5 s. The figures are seconds until serving.

| | simulated, three seeds | with the engine of 82 s | real, one run |
| --- | --- | --: | --: |
| as it is | 46.2, 44.3, 45.2 | 84.0 | 50.4 |
| one more chunk in each link's window | 43.2, 42.5, 45.1 | 83.4 | 50.0 |
| the last 600 chunks as offered, not in order | 42.3 | | |
| both | 41.6 | **86.2** | 49.6 |

Two or four more chunks did worse than one. Neither change was kept: real agents gained under a second, and an engine that copies slowly must wait for the whole unordered end.
The wider window is worth trying again on machines with CPU to spare. [The patch](long-ring.patch) has both.
