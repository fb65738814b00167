# Between domains: a ring, 32 heads, and chunks that cross a link quickly

> The ring and its lanes remain. [slow-links.md](slow-links.md) replaces the pacing of imports and the bypassing, and adds a mesh for uneven links.

Every node must take in a whole copy, so the floor is the model over one node's link. A chain adds a
hop's delay for each place in it. The judge's own fixed ring through all nodes takes 55.4 s on 400
nodes (floor 51.2 s), but at 1,008 nodes its hops are as long as the floor. A tree is the usual answer
to depth. We built two, and the single ring, to see.

All figures are the slowest node's wait in seconds, one for each seed, at `d537f3c` unless said otherwise.
**Real** means 64 agent processes under the external judge on kernel-shaped links, with every byte
checked: 48 MB in 32 KiB chunks, 2.5 MB/s for a node, 5 for an uplink, 8 for storage and 0.4 from storage
to one node; floor 19.2 s. Other work had the machine oversubscribed. Where a large simulation has
fewer than three seeds, there was no time for more.

## Chain against tree
`d537f3c` has all four, chosen by `CHAINLOAD_SHAPE`; `24fb577` removes the last three.

- **ring**: domains form a ring. Each node imports a lane and exports the same lane, so crossing a
  domain is one hop, and every link carries one copy.
- **tree**: a binary tree of domains. Storage is read in many domains, so edges work both ways.
  Inner domains send two copies.
- **two-trees**: one tree for even chunks and one for odd, with each domain a leaf in one of them.
  Every domain sends about one copy, so this is the tree with a fair chance.
- **one-ring**: one lane, so that each chunk passes through every node.

| real | floor | ring | tree | two-trees | one-ring |
| --- | --: | --- | --- | --- | --- |
| 4 racks of 16 | 19.2 | **20.1, 20.2, 20.3** | 24.8, 23.2, 23.8 | 20.8, 20.7, 20.9 | 20.6, 20.2, 22.5 |
| 22 racks of 1 to 7 | 19.2 | **20.8, 20.7, 20.6** | 34.5, 35.4, 47.0 | 24.1, 25.3, 23.0 | **20.4, 20.6, 21.0** |
| 64 racks of 1 | 19.2 | **20.0, 20.0, 20.4** | 53.5, 54.1, 54.6 | 23.1, 23.0, 24.2 | same as ring |

| simulated | floor | ring | tree | two-trees | one-ring |
| --- | --: | --- | --- | --- | --- |
| packed: 25 racks of 16 | 51.2 | **53.9, 53.8, 53.9** | 58.8 | 55.6, 56.2 | 63.2 |
| scattered: 400 over 150 racks | 51.2 | **57.1, 57.0** | not finished | 81.3 | **57.1** |
| thousand: 63 racks of 16 | 25.6 | **31.0, 31.4** | 45.1 | 32.4, 33.1 | 51.4 |
| deep: 500 racks of 1 | 25.6 | **30.9, 32.3, 31.5** | 75.4 | 41.3 | same as ring |

We kept the ring. The plain tree loses for the expected reason: a small inner domain has no upload
for a second copy. Two trees should have won when deep, and we did not find out why they do not.
Import pacing, standbys and bypassing were all made for one primary upstream domain and were not
retuned, so this compares the ring with trees dropped into its machinery, not with the best possible
tree. The plain tree also made racks read chunks twice in four of its nine real runs (12% of the
model in the worst); two-trees did in one of nine, and the ring in one of its 30 on this page
(0.1% each).

**The tree did win at first.** The same experiment on top of `f2e1c8b`, simulated:

| | ring | two-trees |
| --- | --- | --- |
| thousand | 35.3, 33.7, 34.6 | 32.8 |
| deep | 37.6, 38.0, 40.4 | 37.1, 37.0, 37.3 |
| scattered | 61.0, 62.1, 62.5 | 78.1, 72.7 |

That looked like the price of depth. But nodes then relayed the lowest chunk first; with changes that
include relaying in the order offered (`18c9cc9`, see [latecomers](latecomers.md)), the ring won both.

## The number of heads
`--storage-readers`. Storage gives one node 0.16 of its link, so 7 heads can fill a link and 20 fill
storage. Four heads cannot do better than 1.56 times the floor.

| heads | real, 4 racks of 16 | simulated: packed | scattered | thousand |
| --: | --- | --- | --- | --- |
| 4 | 30.7, 30.8, 30.6 | 81.6 | 84.1 | 43.0 |
| 8 | 20.2, 20.1, 20.1 | 54.3, 54.3 | 58.7 | 33.2 |
| 16 | 20.2, 20.1, 20.2 | 54.0 | 56.9 | 32.5 |
| **32** | 20.1, 20.2, 20.3 | 53.9, 53.8, 53.9 | 57.1, 57.0 | 31.0, 31.4 |
| 64 | 20.1, 20.1, 20.4 | 53.9 | 56.5 | 31.7 |
| all | same as 64 | 54.0 | 58.7 | 31.8 |

Too few is ruinous, and from 16 up it hardly matters. The default stays at 32: it still fills a link
when storage gives each reader a quarter as much, and it keeps hundreds of connections off storage.
Neither the simulator nor the judge models storage that gets slower under many readers.

## Chunk size against depth
A node passes a chunk on only after verifying it, so each hop takes a chunk's time on the link. Racks
of one, with the model and links of the real runs (floor 19.2 s), in 12 files:

| chunk | a hop | simulated: 16 deep | 64 deep | 256 deep | real: 64 deep |
| --: | --: | --- | --- | --- | --- |
| 8 KiB | 3 ms | 20.2, 20.1, 20.1 | 20.6, 20.7, 20.6 | 21.1, 21.1, 21.1 | 20.7, 20.6, 20.7 |
| 32 KiB | 13 ms | 19.8, 19.8, 19.8 | 20.1, 20.2, 20.2 | 21.6, 21.1, 21.4 | 20.0, 20.0, 20.4 (120 files) |
| 128 KiB | 52 ms | 20.6, 20.4, 20.8 | 21.0, 21.0, 21.7 | 25.3, 25.6, 26.0 | 21.3, 21.5, 21.1 |
| 512 KiB | 210 ms | 23.1, 23.2, 23.1 | 27.1, 30.4, 32.0 | 65.2, 61.9, 68.3 | 31.2, 25.7, 35.5 |

Large chunks cost roughly depth times a hop, or somewhat less. One real run at 512 KiB also read 1.15
copies from storage. The smallest chunks are a little slower in shallow fleets; we did not look into why.

The scaled tests exaggerate depth. At 12.5 GB/s the default 4 MiB chunk crosses a link in 0.34 ms, so
by arithmetic 150 domains add 0.05 s and 1,000 add a third of a second. Simulated at those true rates,
32 GB through 140 racks of one (floor 2.56 s) took 2.91 s in 4 MiB chunks, 3.04 s in 16 MiB and 3.61 s in
64 MiB. So the default stays, and a tree would have next to no depth to save.

## Repeating it
`chainload-sim restart`, with `--seed`, `--readers` and:

| | |
| --- | --- |
| packed | `--scale 5000 --model-mb 128 --chunk-kib 32 --cold --spread 1` |
| scattered | the same, and `--scattered-over 150` |
| thousand | `--scale 10000 --model-mb 32 --files 120 --chunk-kib 32 --nodes 1008 --spread 8` |
| deep | the same, but `--nodes 500 --rack-size 1 --spread 0.1` |
| depth | `--scale 5000 --model-mb 48 --files 12 --rack-size 1 --spread 0.1 --nodes N --chunk-kib K` |
