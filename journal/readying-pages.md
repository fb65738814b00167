# Readying pages

Coded BF16 on a 100 Gb/s link is 18.7 GB/s into memory. We managed 13 with huge pages, 4 on the default `/dev/shm`, and
2 to 5 on a kernel that zeroes pages as it allocates them (`CONFIG_INIT_ON_ALLOC_DEFAULT_ON`).

Every figure is for 8 GB of new bytes in 16 files and 4 MiB chunks, between agents on **one** 32-vCPU machine over loopback,
from the launch of `run` to its exit, with every byte compared afterwards. Variants ran in shuffled order, and builds had no
link-time optimisation. "Quiet" is an AMD EPYC on Linux 6.18, which does not zero at allocation. "Busy" is a Xeon on Linux 7.3,
which does, and it was shared with other work. Each table is from one sitting, so compare only within a table.
The switches are in `f4ccc49` (the first sitting had an earlier form of them), and `6923337` removed them.

## The lock
A write to a full tmpfs through a mapping is a SIGBUS, so a page must be asked for first. We did that with `fallocate`, which
holds the file's lock. Where allocating also zeroes, all streams take turns to zero, and spin meanwhile.

| ten streams | busy, one hop, s | busy, two hops, s | quiet, one hop, s | quiet, 24 streams, s |
| --- | --- | --- | --- | --- |
| `fallocate`, then touch | 3.28, 2.51, **3.75** | 2.25, 2.28, 2.65 | 0.61, 0.61, 0.71 | |
| **`MADV_POPULATE_WRITE`** (kept) | 1.05, 0.81, 0.90 | 0.96, 1.56, 1.07 | 0.61, 0.61, 0.57 | 0.75, 0.46, 0.55 |
| touch without asking | 1.61, 1.18, 0.76 | 0.85, 0.89, 11.01 | 0.56, 0.59, 0.65 | 0.43, 0.41, 0.45 |
| pages made ready beforehand | 0.69, 0.58, 0.65 | | 0.58, 0.63, 0.59 | |

Populating holds the address space's lock for reading, so each thread that starts makes the others pause. That is why a bare
touch wins with many streams, by about 0.1 s at the start of a load. But it kills the agent on a full tmpfs, and `statfs` cannot
rule that out, since it does not show quotas. One run of the same binary took from 0.6 to 6 s on the busy machine, so only the
first row's loss means anything there.

## Pages made ready while idle
The rival took over files that were already written, of exactly the right sizes, which is the best that a pool could do.
With huge pages it gained nothing on the quiet machine, and about a quarter on the busy one. With small pages it took 0.96, 1.06
and 1.06 s against 2.01, 1.92 and 1.96. It was not kept:

- A tmpfs cannot move pages between files, so a pool must guess the next version's file sizes.
- It has nothing to offer in the two cases that matter. After a reboot there has been no idle time, and in a swap the cap is full.
- It would hold the whole cap as real memory at all times.
- Collapsing, below, gains more on small pages.

Handing a victim's pages straight to the new version would avoid all zeroing, but a reader may still map them.
In a later sitting the same rival took 0.94 to 1.06 s with huge pages, twice as long as no pool. We did not find out why.

## Making small pages huge
`MADV_COLLAPSE` (Linux 6.1) gives a huge page on any tmpfs, whatever its `huge=` option says. So the agent asks for one small page,
collapses the 2 MiB around it, and receives into that.

| quiet, one hop, a mount with `huge=never` | s | CPU-s a GB |
| --- | --- | --- |
| small pages | 2.02, 2.10, **2.12** | 2.56 to 2.65 |
| **collapsed** (kept) | 0.64, **0.93**, 0.79 | 1.39 to 1.80 |

Collapsing a chunk at a time was no better than a page at a time (1.71, 0.78, 0.60 s against 1.41, 0.75, 0.60). Each call drains every
CPU's page lists, so a mount with huge pages is still better. On the busy machine, at a load average near 40, a throwaway program
gained 1.8 times, but two runs of the agent on 2 GB were slower (1.47 and 1.57 s against 1.17 and 1.06).

The first try gained nothing, and we nearly dropped it. The kernel aligns a mapping to a huge page only on a mount that has them,
and the profile showed no collapsing at all. `mapping.rs` now aligns it.

## Streams
Ten streams carry about 13 GB/s. More help only if there are cores for them and they are not waiting for one lock: a limit of 24, with
only the first condition, doubled the CPU on small pages and slowed two hops on one machine. So streams eleven to twenty are used
only while a core is idle, and are started only when every stream has 16 MiB queued.

| quiet | s | CPU-s a GB |
| --- | --- | --- |
| one hop, as before | 0.51, 0.57, **0.67** | 0.70 to 0.92 |
| one hop, always twenty | 0.52, 0.51, 0.54 | 1.04 to 1.16 |
| **one hop, as kept** | 0.42, **0.53**, 0.52 | 0.95 to 1.11 |
| one hop, started at 4 MiB queued | 0.45, 0.48, 0.48 | 1.04 to 1.11 |
| two hops, ten streams | 1.19, 0.83, 0.87 | 1.05 to 1.16 |
| **two hops, as kept** | 0.78, **0.90**, 0.86 | 1.12 to 1.20 |
| TLS, one hop, ten streams | 1.36, 1.43, 1.45 | 2.67 to 2.77 |
| **TLS, one hop, as kept** | 1.10, 1.08, **1.16** | 2.85 to 3.00 |

The extra speed costs a third more CPU for each GB, probably because vCPUs share cores. That is 15.1 to 19.2 GB/s for 8 GB, and 6.9 to
7.4 with TLS. With 24 GB, where the start counts for less, three runs gave **3.3**, 19.2 and 21.1 GB/s. The first was the first use of that
much memory in its virtual machine, which is the likely cause. So **18.7 GB/s is within reach, but not in every run**. These are random bytes, with
the sender on the same CPUs. Weights on such a link go bare, since the CPU is the limit, so nothing here shows decoding at that rate.

## Against a bare copy
The external judge compares a load with an unverified copy over loopback, in turn, and allows 1.5 times as long.

| | ours, s | bare, s | ratio of medians |
| --- | --- | --- | --- |
| quiet, a swap of one BF16 version for another | 0.475, 0.489, 0.492 | 0.36, 0.36, 0.37 | 1.36 |
| busy (load average 90), two hops | 4.11, 7.25, 9.54 | 3.83, 4.39, 1.14 | **1.89** |
| busy (load average 17 to 90), the swap | 1.36, 0.65, 0.76 | 0.46, 0.45, 0.53 | **1.64** |
| busy (load average 33), two hops, cut short after two rounds | 2.82, 1.60 | 1.14, 0.52 | **about 2.7** |

So the limit was met only for the swap on the quiet machine. Two hops were not run to the end there, and we had no quiet machine with a
zeroing kernel. In the last row our agents kept only seven to ten cores busy. The next suspect is the address space's lock, held by a stream that
has lost its core, but that was not profiled.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/start/deploying.md) leaves out.

**Huge pages**

Faulting in fresh 4 KiB pages is a large part of a load's CPU. Mount the tier with `huge=within_size`, as the
mount unit does: large files get 2 MiB pages, and small ones waste nothing. These are transparent huge pages, so
nothing is reserved at boot; hugetlbfs is not supported.

`ShmemHugePages` in `/proc/meminfo` shows whether it works. It does not if
`/sys/kernel/mm/transparent_hugepage/shmem_enabled` says `deny`, or if memory is too fragmented.

On a mount without the option, the agent asks the kernel for huge pages itself (`MADV_COLLAPSE`; Linux 6.1 or later, and chunks that span
whole ones, as the default 4 MiB do). A load then takes about one and a half times as long as with the option, where 4 KiB pages take
four times as long ([the measurements](readying-pages.md#making-small-pages-huge)).
