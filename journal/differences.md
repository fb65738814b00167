# A checkpoint moves as its difference

**The problem.** In five steps of a model in training, with the step before cached on every node, no chunk was reused. Storage and the wire carried about 90 times the bytes that had changed.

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
| | **Apply them all to one run of 64 KiB** | A second step adds 0.2 CPU-s a GB to 0.87. The index repeats the earlier steps, so they all load at once. |
| Its key? | From samples chosen as for a pack | The base shares most bytes, so its readers might know them all. |
| | **Random, and sealed at the end by the bytes that changed most** | Only then is it known which those are. |

A difference can be undone. So with a public version and a private base, the seal alone would have shown the base to everyone. Each patch's key now also depends on one run of the base.

## The coding

Gaps and sizes are in Rice or exponential Golomb codes, and a size's order follows the old value's exponent. [The manual](../docs/differences.md#sizes) has the sizes on real weights: half of XOR with zstd.
Synthetic steps that hold 1.2% of the model in information take 1.25%.

| change | gain by itself |
| --- | --- |
| A run that goes on from the last is not spelt out, and gaps may use either code (measured together) | 411 to 380 kB for the sparsest real step. Before that, gaps and XORs with zstd beat us there, with 389. |
| `publish` streams both files through 64 KiB buffers, in place of reading 4 MiB of each | 0.7 to 1.5 CPU-s a GB in the kernel became 0.4 to 0.6, on a busy machine. |
| Coding 32 gaps and then their 32 sizes, so that no code waits for a value to load | None: 0.11 s a GB either way. Dropped. |
| Building the decoder for BMI2 | None. |

Not tried: a context for the gaps. Small values change far more often than large ones, but using that means a look at every value.

## Misses

**Rebuilding runs at 15 GB/s on 16 cores, and the goal was 25.** It takes 0.87 CPU-s a GB, where loading whole from a tmpfs takes 1.3. In a profile, hashing, applying the changes and copying the base stood as 10 to 8 to 4,
and most of the rest was the kernel zeroing new pages. So even free decoding would not reach the goal. Changing the base's own pages in place would, but a reader usually holds those.
Memory that the virtual machine had never touched gave 2 GB/s, for any kind of load.

**`publish --base` takes 2.0 to 2.5 times as long as a plain one, and the goal was 2.** In a tmpfs a plain one reads twice. From the page cache of a disk it reads once, and the ratio was 3 to 7, with syncs that vary widely.
Making patches while hashing would save one read of three. That needs the headers before the manifest, and a folder before the digest.

Each node reads the seal's samples itself, so a count of bytes shows 0.3% of a 64 MB model read twice in a domain. At full size it is the same 5 kB a node.
