# RDMA

## The problem
Over TCP, even in the clear, the cores copy every byte twice. A prototype had shown that with the card doing that, about 0.3 CPU-seconds a GB are left.
It had also shown five traps: a late WRITE changes an immutable file, pins defeat eviction, a READ into a punched file "succeeds", one stale key
breaks a queue pair, and registering a file allocates all of it.

## What to register
| option | verdict |
| --- | --- |
| Whole files, once | The fewest calls. But a key would show unverified chunks, 640 GB would be pinned, and eviction and every late READ would need rules of their own. |
| Buffers that are registered once, with a copy at each end | It brings back the two copies. |
| Memory windows over whole files | Keys as narrow as ours, with no registration in the way. Files stay pinned, and the fetcher's side stays open to the card. Not built. |
| **Each chunk, while it is in flight** | One rule, in `pins.rs`, closes every trap. It costs four calls a chunk, or 24,000 a second at 25 GB/s. |

**Whether a real card keeps that rate is unknown.** If it does not, try larger chunks first, and then windows.

Each stream has its own TCP connection, thread, protection domain and queue pair. So a stale key or a dead path ends only that stream, whose fetches go on by TCP.
A wrong chunk does too, and blames nobody: the cards or root may have spoilt it, and TCP's second try finds out.

## The library
| option | verdict |
| --- | --- |
| `sideway` 0.4.3 | Under MPL-2.0, which `scripts/licences` refuses. |
| `rdma-mummy-sys` 0.2.6, beneath it | Its constructors load the verbs libraries before `main`, in every command and in the static build. Every build would need cmake and libclang. |
| `ibverbs` 0.9.2 | Links the library, so the binary would not start without it. |
| **`libloading`, and our own declarations** | 21 functions and 13 structs of an interface that is kept stable. `card.c`, which is built from the real header, and the guests both run them. |

The static build refuses to load the library, which would bring a second glibc with it. So the image has a target, `rdma`, with an ordinary binary.

## The agent's CPU
`testing/machines/hop.py BINARY cores=8,mb=4000,encrypt=false,rdma=1` runs real agents on `card.c`, a stand-in whose copying is done by other processes.
It counts all of both agents' CPU, zeroing of fresh pages included. It leaves out what a real driver spends on registering. These are CPU-seconds a GB for one hop,
from alternate runs on virtual AMD EPYC cores at a load of 33 to 60 on 32, with every byte compared. The goal was 0.3.

| | RDMA's path | TCP in the clear |
| --- | --- | --- |
| one follower | 0.28, 0.28, 0.27 | 0.48, 0.45, 0.44 |
| a chain of two | 0.31, 0.38, 0.30 | 0.63, 0.69, 0.67 |
| one follower, at a load of 66 to 84 | 0.33, 0.36, 0.29 | 0.47, 0.46, 0.48 |
| a chain of two, likewise | 0.34, 0.32, 0.34 | 0.66, 0.80, 0.69 |

The very first runs, at a load of 50, gave 0.31 and 0.32. Rates mean nothing here, since the stand-in shares the cores.

**So the goal was met in only five runs of these twelve.** No run was on a quiet machine. In one profile the hash took about half.
Pages that need no zeroing are the likeliest further gain.

## Left out
EFA, which has no reliable connections; a GPU's memory; traffic classes; relaxed ordering; placing a stream on its card's socket; and coding, which needs the cores that this spares.
A dead fabric costs each new peer's first chunks up to 3 s. A probe before the first chunk would hide that, at the price of starting every load on TCP.

## The guests
Three faults were planted to try the tests: a region that peers may write, a queue pair that is never destroyed, and keys that outlast an eviction. Each failed its test.
A late READ there carries right bytes, so that test shows that the regions are gone before it arrives, and not that bytes would differ.

QEMU 7.2 with a thread for each core crashed two kernels in about twenty boots, with `int3`, while they patched their own code. So each guest has one thread.
