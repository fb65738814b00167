# A cluster without root, and what it found

The demo must run for anyone, and tests in any CI, so kernel shaping and network namespaces were out. Agents in one
process were out too: they cannot be frozen or killed, and share no memory by file. So agents are real processes, and
the network is a proxy in front of each. `testing/lab/README.md` lists what that gets wrong.

**Who is calling.** All of 127.0.0.0/8 is loopback. Each node has addresses of its own and calls from one of them,
so a proxy knows both ends and can charge the right links, and storage knows who read each range.

**Throttling.** A link hands out its time in order, and a connection books one piece of 2 ms at a time. There is no
bucket to burst from; a connection that the machine woke late may catch up by 20 ms. Direct reads check it:

| run | arithmetic | measured |
| --- | --: | --: |
| 4 nodes, 8 MB, held by 2 MB/s to each | 4.00 s | 4.003 s |
| 64 nodes, 4 MB, held by storage's 40 MB/s | 6.40 s | 6.53 s |
| 16 nodes, 64 MB, held by one 25 MB/s uplink | 40.96 s | 41.0, 41.0, 42.7 s |

At first a small message skipped a link's queue only if that was under 250 ms. On a link at 0.5% it no longer was,
beats arrived late, and a slow planner took its healthy rack-mate for the slow one, which then waited 114 s on a
floor of 2 s. Small messages now queue only behind each other, as intended. That changed the lab and not the agent: a real
link with a deep queue could do the same.

**Cleaning up.** A signal handler would miss SIGKILL and aborts. A shell waits on a pipe from the cluster's
process instead, and when that closes it kills the children's process group and removes the folders.

## Bugs found with real processes

| found by | bug | fixed in |
| --- | --- | --- |
| every partition test | A node cut off in mid-fetch planned for itself, returned a chunk that was in flight, and granted it again, for ever, at 100% CPU. | b6f66db |
| the mended-source test | Reads left over from a failed load failed the next one, after the source was mended. | 34650b8 |
| the crawling-head test | A slow node, once the last loader, had its accusations believed, cast out every holder and read storage again: 1.75 copies. | by requiring two accusers |
| chaos, seed 6 | Among corrupting racks a load waited for ever while the planner kept recounting lost chunks. | not seen after 92ca189 |
| chaos, seed 12 | After etcd was emptied, a node changed fleet planner every 1.5 s, and no roll call ever ended. | bde918f |
| chaos, seed 3 | An agent went silent for good, soon after storage began to answer 503. | **cause not found**; seen once |
| the benchmark | A head's window grew without bound; see `baseline.md`. | 0a48094 |

Since bde918f, 18 chaos runs with a real etcd (6,966 requests, 729 faults) have broken no promise. Their slowest round
took 40 s, where a calm one takes 2 s.
