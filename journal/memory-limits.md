# The agent's memory limit, and a small tmpfs

**Problem.** A limit only lowered the caps. Three things went past it or failed beneath it, each shown on real agents.

| case | before | after |
| --- | --- | --- |
| An evicted file is still open, under a limit of 125 MB | 180 MB | the load waits |
| Three versions go to disk from a store that gives 2 MB/s a connection, under 250 MB | 458 and 496 MB, in 33 s | 188 MB, in 99 s |
| The same from a peer | 338 MB, in 5 s | 213 to 224 MB, in 3 to 4 s |
| Eight versions go to disk, with no limit: the agent's own memory | 809 MB, in 25 s | 528 MB, in 30 s |
| A tmpfs of 5 MB under a cap of 100 holds an idle version | "No space left", for good | it is evicted |

"Before" is a release build and "after" a debug build, on a crowded machine, so the times are rough. The limits were `--reserved-memory`, not a real cgroup.
The first reproduction of prefetches also needs `CHAINLOAD_ALLOW_VOLATILE_PINS=true`.

## Evicted files

What others hold open counts as used, beyond the slack between the caps and the limit (`cache/src/tiers/still_open.rs`). So loads on credit wait too, and a roomy limit costs nothing.

| how to find them | outcome |
| --- | --- |
| The tmpfs's used bytes, less ours | Not built. A shared `/dev/shm` holds files that are charged to others. |
| The cgroup's `memory.stat` | Not built. A reservation may have no cgroup. |
| inotify's report that an inode has gone | Not built. By reading, it comes with the last name, though the file is open by another, as a part's may be. |
| A file lease, tried before the unlink and then until it is granted | Chosen. It sees descriptors and mappings by any name, and costs a descriptor for each such file. |

## A small tmpfs

A load evicts idle copies for its file system's real room if that is enough, and otherwise fails as before (`cache/src/load/real_room.rs`).
Lowering the cap at start was the other option. It misses other programs' files, and [a moving cap failed on disk](real-room.md).

## Buffers

There were 384 MiB for each version's reads of storage, 512 for peers and 640 for kept codings. Now one budget has all three: 768 MiB, or half of the agent's own share of its limit (`cache/src/buffers.rs`).
Reads and peers each have a twelfth in reserve. With one queue, idle codings or a slow store could hold up a peer's stream.

A wrong guess was that the budget would do. glibc keeps each thread's freed blocks. Each step's gain, under 250 MB:

| step | from storage | from a peer |
| --- | --: | --: |
| the budget | 287 MB | not run |
| a chunk for the disk is gathered in a mapping of its own | 225 to 230 | 290 to 358 |
| under a limit below 10 GiB, glibc gives back blocks over 256 KiB | 188 | 213 to 224 |

**Cost.** A small limit allows few reads, so a slow store is slower. In a loop that only allocates and copies, the mapping takes 0.05 to 0.08 CPU-seconds a GB against 0.04 to 0.05, and 0.78 with no huge pages.
The last step's cost was not timed, so larger agents do without it.

**Tests.** `local::memory` has one for each of the three rules. The last two steps have none.

**Hung reads.** A separate test found that one version whose reads hung took the whole budget. Under a limit of 1 GB, another's prefetch of 134 MB then took 52 s, where it had taken 0.4.
So a version's reads now take no more than they leave free. A fixed half would have failed at the second hung version, and a buffer for each version would have no bound.
That prefetch now takes 1.4 s, and 0.4 s beside three hung versions. Four nodes staged 512 MiB in 4.4, 4.5 and 2.9 s, against 3.9, 5.5 and 3.3 before, at a load of 80 on 32 cores, which hides any small cost.
A budget of one chunk, as under a limit of about 100 MB, can still be held up.

**Still open.** Streams, manifests and lent chunks have bounds of their own, so 1 GB is not enforced for the whole agent. A chunk that is larger than a reserve counts only as that.
