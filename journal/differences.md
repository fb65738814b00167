# A checkpoint moves as its difference

**The problem.** In five steps of a model in training, with the step before cached on every node, no chunk was reused. Storage and the wire carried about 90 times the bytes that had changed.

The seal that this entry speaks of [was later dropped](packs.md#why-they-were-dropped), and [a lock took its place](packs.md#keys-that-cost-no-second-read).

## How it travels

Only the chosen rows were built.

| question | option | why |
| --- | --- | --- |
| What is a difference to the chains? | A coding of a chunk, agreed on each hop | A node with no base in the middle of a ring would need whole chunks, and could not pass a difference on. Planners would have to know of bases. |
| | Each node reads it from storage | 2,400 nodes would read 30 copies of the model. |
| | **A hidden version** | Only nodes with a base ask for it, so they form their own rings. Verification, stealing and repair come free, and neither `chain` nor `relay` changed. |
| Where does a node keep it? | In the agent's memory | That is 8 GB at full size, beyond every cap. |
| | In a tier, evicting as any load does | It might evict the base, or 640 GB of something else for 8. |
| | **In free room only** | The room that a load needs stays as it was. A node with none loads whole. |
| How is it found? | In the version's record | Only heads read that, and every node must decide for itself. |
| | **An index, for nodes that hold a likely base** | Others pay nothing. After 0.3 s the usual load begins, and is called off if the answer is yes. |
| Several steps? | Rebuild each version in turn | It needs room for each, and hashes each. |
| | **Apply them all to one run of 64 KiB** | A second step adds about 0.15 CPU-s a GB to 0.8. The index repeats the earlier steps, so they all load at once. |
| Its key? | From samples chosen as for a pack | The base shares most bytes, so its readers might know them all. |
| | **Random, and sealed at the end by the bytes that changed most** | Only then is it known which those are. |

A difference can be undone. So with a public version and a private base, the seal alone would have shown the base to everyone. Each patch's key now also depends on one run of the base.

## The coding

Gaps and sizes are in Rice or exponential Golomb codes, and a size's order follows the old value's exponent. [The manual](../docs/guides/differences.md#sizes) has the sizes on real weights: half of XOR with zstd.
Synthetic steps that hold 1.2% of the model in information take 1.25%.

| change | gain by itself |
| --- | --- |
| A run that goes on from the last is not spelt out, and gaps may use either code (measured together) | 411 to 380 kB for the sparsest real step. Before that, gaps and XORs with zstd beat us there, with 389. |
| `publish` streams both files through 64 KiB buffers, in place of reading 4 MiB of each | 0.7 to 1.5 CPU-s a GB in the kernel became 0.4 to 0.6, on a busy machine. |
| Jobs of 8 MiB for 4, and no copying of files on the one thread that hands them out (measured together) | `publish --base` went from 7.8 to 9.6 GB/s to 8.2 to 11.3. |
| Coding 32 gaps and then their 32 sizes, so that no code waits for a value to load | None: 0.11 s a GB either way. Dropped. |
| Building the decoder for BMI2 | None. |

The decoder and the index took 1.3 million inputs from the fuzzer in three minutes, with no finding.

Not tried: a context for the gaps. Small values change far more often than large ones, but using that means a look at every value.

## Under an outside judge

Bytes and rates were at 1/10000, on a machine with a load of 80 to 140. On three seeds, 44 agents took one step in at most 2.5 s, and storage sent 0.017 copies.
For two steps, beside a crash and four nodes with no base, the median was at most 4.0 s. Those four took 38 s, as a whole load does, and read at most 0.07 copies before their peers could feed them.

Twenty agents with memory for one version of 16 MB needed 9.7 s for a whole load. In single runs, the slowest healthy one then took a step in:

| case | seconds |
| --- | --: |
| no fault | 0.9 |
| a bucket that answers in 25 to 200 ms | 1.5 |
| a node frozen in each rack | 2.9 |
| three reboots, with etcd down | 1.2 |
| three rotten disks, and one node that storage denies | 1.3 |
| two links at a twentieth | 5.4 |

The denied node could not open the seal, so it took whole chunks from its peers.

## Misses

**Rebuilding runs at 14.5 to 18.6 GB/s on 16 cores, and the goal was 25.** It takes 0.7 to 0.9 CPU-s a GB, about as loading whole from a tmpfs does. In a profile, hashing, applying the changes and copying the base stood as 10 to 8 to 4,
and most of the rest was the kernel zeroing new pages. So even free decoding would not reach the goal. Changing the base's own pages in place would, but a reader usually holds those.
With 32 threads on 32 cores it ran at 13.7 to 15.2, with half of the cores idle, so it uses 16. The suspect is [the address space's lock](readying-pages.md#the-lock).
Memory that the virtual machine had never touched gave 2 GB/s, for any kind of load.

**`publish --base` takes 1.7 to 2.5 times as long as a plain one, with a median of 2.0, and the goal was at most 2.** In a tmpfs a plain one reads twice. From the page cache of a disk it reads once, and the ratio was 3 to 7, with syncs that vary widely.
Making patches while hashing would save one read of three. That needs the headers before the manifest, and a folder before the digest.

Each node reads the seal's samples itself, so a count of bytes shows 0.3% of a 64 MB model read twice in a domain. At full size it is the same 5 kB a node.

## A separate review

| what broke | fix |
| --- | --- |
| The seal's samples broke promise 5. | It is gone, and a patch's key rests on its base alone. A step now reads no byte of the version's files, and most tests refuse every such read. On a quiet machine 44 agents took a step in 1.4 s, with nothing read twice (one run). |
| Spent differences stayed a minute and filled the free room. With 2.5% of a tier to spare, the third quick step and all after it were fetched whole. | A difference that finds no room drops those that no load is using. |
| Tests let whole chunks through once any node had asked for the patches, so one late node could fail them. | Those chunks now fail for good. |

What held, on real agents: a kill around each of eight steps, with and without `--early`, on nodes with memory for one to three versions; other shards, and chunks of 5001 bytes to 4 MiB;
a base that is only a part, or only on disk after a reboot; a rollout; `gc` of a base that a node still holds; and nodes with and without a base behind a late index, with no chunk read twice.
No hidden name showed in `ls`, `status`, `history` or the metrics. By reading only: a numbered move repeats only writes whose text cannot differ, and the HTTP client repeats none. `run --follow` was not tried.

Left as they are:

- Publishing a step's difference again deletes the old one, which later steps' indexes still name. A node that is several steps behind then loads whole.
- `evict` leaves a version's difference until its minute is over.
- While a difference comes, `status` shows the load as restoring, at 0%. `history` does not count the difference's bytes.

## A second try at both goals, which misses them again

A change's codes now lie in three lists, so that finding one waits for no other's old value. The bits are the same: a fresh run of the real optimiser gave 385 kB for one step, where XOR with zstd took 830.
These are CPU-s a GB for one core with AVX-512, on cached runs with 2% changed. The machine was busy, so each is the best of several runs.

| | coding | decoding |
| --- | --: | --: |
| one list | 0.19 | 0.11 |
| three lists, with the comparison left to the compiler | 0.31 | 0.06 |
| explicit vectors, and ones listed by a table | 0.17 | 0.05 |
| ones listed by compressing a vector; with AVX2 only, coding took 0.63 | 0.13 | 0.05 |
| **ones listed four at a time** | 0.15 | 0.06 |

The rest is from a quiet EPYC without AVX-512, with 8 GB and 16 cores. The earlier code did not run beside it, so **no gain is shown for a whole step.** [The switches](rebuild-switches.patch) were dropped.

| | GB/s |
| --- | --- |
| as kept | 17.5, 16.4, 17.2; and 17.1, 17.4, 15.6 in the rounds that warm memory |
| the base through a mapping | 16.8, 16.4, 18.2 |
| batches of 8 MiB | 17.3, 16.5, 16.0 |
| storing from inside the hash's loop | 16.7, 16.7, 16.9 |
| zeroing pages while the difference comes, which only held that up | 13.9, 13.7, 15.2 |

**The roofline.** Of 0.8 CPU-s a GB, hashing is 41%, copying the base 19%, zeroing fresh pages 14% and decoding 13%. So fresh pages were a wrong guess.
The first three cannot be spared, and alone allow 27 GB/s. With the 0.05 s in which the difference comes, that is 23, even if decoding were free.

**`publish --base` took 2.0 to 2.5 times a plain one's time,** with a median of 2.4. It now also reads 64 openers again. Making patches while hashing is still the thing to build.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/differences.md) leaves out.

**Checkpoints of a model in training**

`chainload publish "$version" --base BASE --packs-guarded` gives a difference to a version that is already published, in place of any that it had. That also mends one.
Do the same for the later steps then, in order, or nodes that are several steps behind load those whole.
If the base's files have gone, `publish` still publishes and prints the version, and then fails.

**What a node does**

| the node has | it takes |
| --- | --- |
| the base, in any tier | the difference, which travels along the usual chains among the nodes that want it |
| a version up to eight steps back | the difference of each step since, all at once |
| memory for one version, and the base on disk | the difference, if the disk has room for both versions. The disk then sets the pace. |
| a part of the base, and wants that part of the new version | the whole difference, if that is at most half as large as the part |
| no base | whole chunks, from storage until its peers have rebuilt them. It holds nobody up. |

- **Tensors are matched by name and dtype,** so a new header or other shards cost little. Files that are not safetensors are matched by path and offset.
- **A chunk is left out unless its difference halves it,** and is then fetched whole. If nearly all are, as after long training, `publish` says so and keeps no difference.
- **A difference takes only free room,** in any tier, and goes a minute after its use. It evicts nothing but other differences, and `ls` does not show it. So leave a few percent of a version's size free in one tier.
- **Keep one name for a run's checkpoints.** A node asks the store for a difference if it holds another version of that name, and waits up to 0.3 s for the answer.
  It also asks, without waiting, if the version has at least 1 GiB and it holds one of nearly the same size. Other loads make no request.
- **A difference that is missing, cut or wrong costs only time,** as does a base that rots or is evicted meanwhile. The agent warns and fetches whole chunks: within about 3 s, or after 10 s if the difference hangs.
  `status` then names the bad file under TROUBLE. A load that went well logs `rebuilt from a difference`.

`publish` refuses a base that is not published before it hashes anything. If the base's files are gone or overwritten, it publishes the version, and then fails and says so.

**Speed**

With 2% of the values changed, and bytes and rates at a ten-thousandth of 640 GB and 100 Gb/s, 44 agents on one busy machine took a step in 1.5 to 2.5 s, where a whole load took 38.
**At full size a server's cores are the limit,** since it still copies and hashes every byte. By the rates below, 640 GB would take 34 to 44 s, and more cores do not help.
That is no quicker than a whole load at 100 Gb/s, so what a difference saves there is storage and network.

These are for 8 GB in a tmpfs, on virtual AMD EPYC cores, in three runs of `scripts/measure-differences`:

| | cores | GB/s |
| --- | --: | --- |
| loading whole from a directory | 16 | 11.2 to 15.1 |
| rebuilding one step | 16 | 14.5 to 18.6 |
| rebuilding two steps | 16 | 12.4 to 15.2 |
| `publish` | 32 | 17.6 to 22.4 |
| `publish --base` | 32 | 8.2 to 11.3 |

Memory that the virtual machine had never used gave about 2 GB/s, for either kind of load.
`--base` reads both versions after the hashing, so where storage is the limit, `publish` takes three times as long with it.

**The format**

A [patch](../crates/delta/src/patch.rs) divides its chunk into runs of up to 64 KiB. For each it gives the place in the base, and [which values have moved by how much](../crates/delta/src/changes.rs).
It is [encrypted](../crates/store/src/difference.rs) under a hash of the base's run that changes most, so that nobody can undo it to learn the base.
