# How `run` holds a lease, and what the agent does around a load

The alternatives here were weighed on paper; only the chosen ones were built.

## `run` becomes the command

That was so until 0.2.0. Now [it stays](staying-run.md).

A lease must outlive the agent and die with the reader, and streams, signals and the exit code must pass through.

| option | what goes wrong |
| --- | --- |
| the lease is the socket connection | it ends with the agent |
| `run` stays as the parent, holding the lock | SIGKILL and SIGSTOP cannot be forwarded; killing `run` frees the model under a live server |
| **`run` takes the lock and execs** | a command that closes inherited descriptors drops the lock |

The last flaw is real, since some launchers close everything above 2. So `run` also asks the agent to tie the
lease to its process. That does not reach across pid namespaces, where the lock is all there is. The descriptor
is moved to 100 or above, clear of a shell script's `exec 3>`.

Between the agent's `ready` and the client's lock, only the agent's own hold protects the version, and a crash
would end that hold. So the client asks for a confirmation after locking, and starts again if none comes.

## One transfer for many readers

Each reader is admitted on its own, since each has its own tier and patience, but they await one shared future for
the transfer. The last to leave drops it, which cancels it. A mutex around the transfer would have been shorter,
but the first reader's leaving would restart the node's links, and each waiter in turn would rediscover a bad source.

## Status and rollouts keep nothing in etcd but the wish

Progress written to etcd would grow with the fleet, at the worst moment. Instead, status is gathered on demand
through one agent in each domain, and `prefetch` watches by asking for status, at most 500 nodes a second.
The price: nobody remembers what a node that is now down had staged.

A standing wish can thrash: were a node to restage whatever gets evicted, two rollouts that do not fit together
would take turns for ever. So a node stages each rollout once, a new version replaces the last rollout of that
name, and rollouts expire. That replacing made a typing mistake dangerous, so the manifest is looked up first.

## Measured

Release build, on 8 cores of a busy 32-core machine, over loopback. The model has a true-size *manifest* (1,200
files, 153,600 chunks) but 1 KiB chunks, so it is 157 MB, not 640 GB.

| | |
| --- | --- |
| warm `run … -- true`, 50 runs | median 6.8 ms, worst 12.9 ms (`true` alone: 1.3 ms) |
| SIGKILL the agent, start it, and `run`, 5 runs | 41 to 51 ms |
| an idle agent | 1 thread; 1.1 MB of anonymous memory, or 10.7 MB after loading that model |
| `status --json` over 400 idle agents in 25 domains, 3 runs | 44, 72 and 96 ms |

The layout at 2,400 nodes is checked on made-up data only.

Three rules were removed on purpose (the tie to the process, a prefetch's yielding, and the check of who may
manage), and the tests of each failed.

## Progress is measured where the reader sees it

A load held to 10 MB/s by `--max-storage-rate` showed between 4.3 and 22.2 MB/s, and said that it waited for upstream nodes, of which it had none.
The rate was the one that sizes the chains' windows, which looks back a few chunks. The reason was the last arm of a `match`.
The agent now divides what the version has gained in five seconds by that time: 8.4 to 10.3 MB/s on the same load, after the first second.
That also gives a restore a rate. Chunks that land a dozen megabytes at a time on an 8 MB/s link still make it swing, from 6.4 to 9.1.
