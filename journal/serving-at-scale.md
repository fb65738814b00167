# Serving at scale: where 400 servers lost their seconds

On the rebuilt core, 400 early starts were first serving after 115.5 s, against a limit of 86 s. Plain loads of BF16 weights had a limit of
39.5 s, of which the wire needs 35.6. We traced when every chunk landed on every node, and found four separate causes.

Unless said otherwise, figures are the slowest of 400 real agents under the external judge, one run each. The machine was so busy
(load 100 to 300 on 32 cores) that starting the agents took up to 8 s. One section, near the end, is from a quiet one.

## Storage was not read in order

We suspected that lowest-first marched the ring in step. It did not: links were full from the 50th chunk on. But the second tenth of the model was
still being read from storage at 23 s, when the ninth had been begun at 3 s.

A new head waits for the reads of the one that it replaces. Its domain went on asking the fleet for chunks on its behalf, once every round trip, and
then read that hoard at one head's speed. Now a head that is held back asks for nothing, and storage is read nearly in order.

## A node that was barely behind put off the first files

Those ahead [say what they lack](latecomers.md), and a node that is behind fetches that first. Half a second was enough to count as behind. One rack got
chunk 210 at 29 s, from a neighbour that had held it since 12 s, and its engines could not begin until then.

So early loads should wait for a node that is only a little behind. The second column is **simulated**: 16 racks of 4 arriving over 5 s, two seeds, and
seconds until the last engine has its weights, where 47 is the limit (`chainload-sim restart --ingest-mb 3`). The third is 16 real agents, of which half
arrive 4 to 8 s late, with a limit of 21.5.

| early loads wait for a node that is behind by | 400, serving | simulated | latecomers, serving |
| --- | --: | --: | --: |
| a 64th of the model, as plain loads do | 88.9 | 48.2, 47.5 | 21.8, 21.1, 20.6, 21.6, 21.9 |
| an eighth of the model | 86.9 | | 22.6, 22.0 |
| an eighth of what is left | | 50.6, 51.9 | 20.9, 21.1, 22.9 |
| all that is left | | 51.3, 50.2 | |
| **an eighth of what is left, and heads read on despite a backlog** | **85.5** | **44.5, 44.8** | **20.6, 20.7, 20.8** |

Waiting alone made things worse in the simulator, and we nearly dropped it. A node that is waited for has a backlog, a head with a backlog stops
reading, and then everyone waits for the chunks that it was granted. The two changes work only together. The 86.9 and 85.5 include one and both of
the last two cures in the next section.

## Standbys squeezed healthy nodes

A gap of 100 ms in a node's supply makes its successor look slow, and both standbys come in. TCP then gives the successor a third, so it *is* slow. The
trial that should find this out ran only for a node with more than 0.3 of the link, since we had reasoned about one competitor. At 1,008 nodes, one
crawled for 18 s and finished at 48.5 s. Now a node is tried if it gets about what the busiest standby does, and the same scenario took 32.5 s, or 31.2 s with the last two rows below.

Two such false verdicts also turned a healthy rack into a mesh, where a slow node had two streams against seven and so stayed slow: 62.9 s.
In a mesh, each verdict now leaves enough streams to earn a better one.

| BF16 weights, plain | slowest | median | verdicts against healthy nodes |
| --- | --: | --: | --: |
| at first | 62.9 | 39.8 | over 50 |
| the mesh, the hoard and the manifest mended | 41.1 | 37.9 | 40 |
| and trials against several standbys | 41.8 | 38.1 | 25 |
| and no bypass of a successor that we kept waiting ourselves (**not kept**) | 43.2 | 37.5 | 5 |
| and a trial that lasts while the node speeds up (**not kept**) | 42.3 | 37.9 | |

The last two left all but one or two racks under 39.5 s. Each failed one scripted simulation, a bad source and a collapsing head, and we did not find
out why in time. Without them the first of those also fails on 2 of 40 other seeds. They are the place to start.

## The manifest

With its headers it was 247 KB, which at this scale takes 1.2 s from storage and 0.2 s a hop, or twice that beside chunks. The last node of a rack had it after
3.4 s. The files and headers are now deflated inside it, and the same moment comes after 1.0 s. At true size the gain is small: by arithmetic,
about 0.15 s for 13 MB of headers.

Compressing between peers would have left storage's 1.2 s, and cost a fast link time at every hop. The price of deflating once is that the digest depends on
the library's output, so its version is pinned, and a test holds a known digest.

## On a quiet machine

These are at 26a19de, which lacks the two cures that were not kept. It was built without LTO and ran on 32 cores. No promise was broken.

| scenario | slowest | median | limit |
| --- | --: | --: | --: |
| 400 early, BF16, until serving | **90.8, 87.4, 94.2** | 85.5, 85.3, 84.3 | 86 |
| the same, with random bytes | 111.5 | 97.0 | |
| 400 plain, BF16 | **42.3** | 38.7 | 39.5 |
| 400 in 25 racks, random bytes | 55.7 | 54.4 | 58 |
| 400 in 150 racks | 56.8 | 55.3 | 58 |
| 400 with many faults | 57.8 | 54.8 | 66 |
| 1,008 over 8 s | **33.3** | 27.7 | 32 |

So three limits are still missed, each by a minority of the nodes. These runs were not traced. We suspect the squeeze, since the only runs that met
the first and the last limit had both cures. On the busy machine, 150 racks took 65.1 s with those cures, and 60.8 s on the old core.

## What is left

- The first node of the first rack plans for the fleet, and is everyone's first choice for the manifest. Its rack was the slowest, or nearly, in the last three runs,
  and once another rack waited 5 s for the manifest. We suspect its upload, and have not shown it.
- While racks are still arriving, the whole fleet runs at about half speed.

## What each step saved, up to 0.3.0

For 640 GB on 400 servers, with an engine that takes SGLang's published times. No GPU was involved.

| step, added to those above | serving after | how we know |
| --- | --: | --- |
| `run`, then an engine that compiles its kernels | 160 s | the next row, plus a published 23 s |
| `--compile-cache` | 137 s | measured, with a stand-in engine |
| `--early` | 112 s | measured once; the median server took 97 s |
| BF16 weights, which [travel coded](../docs/concepts/coding.md) | 91 s | [measured](../docs/benchmarks.md#until-serving); 0.2.0 took 85 s |

Those are the slowest of 400 real agents. The engine alone takes 82 s. The rows above the last, and the picture, are from before
[the rules for slow nodes were made patient](patience.md).
