# Each of vLLM's ranks loads only what it reads

## The problem

A node could hold [part of a version](parts-on-a-node.md), but its user had to list that part. Only the model's own code knows which layers, experts and slices are a rank's.
And vLLM opens every shard, so a file with holes would give it zeros.

Except where a figure is given, the options were weighed by reading.

## Finding the part

| option | result |
| --- | --- |
| Rules on the tensors' names | Each architecture needs its own, and a tied embedding is read by both ends of a pipeline. |
| One pass that puts off each copy until its bytes are there | A scale that the loader reads as a number forces a fetch, so a quantised model would make thousands. A kernel that we cannot see could read a parameter too soon. |
| Rehearse on a twin of the model, with no memory | Its layers register by name, and would clash with the real ones. |
| **Rehearse on the real model, on zeros, and drop every write to it** | Chosen. An outside prototype did so but kept the writes, which costs a copy of the model. |

The load thus runs twice, and the first must leave no trace. So the rehearsal refuses a load that replaces a parameter, or computes with one.
We first refused any read of a parameter, which ruled out two Mamba hybrids: they convert `A` just after filling it.

We loaded small random models of 68 architectures both ways, on one rank. The parameters of 67 were equal, bit for bit. Phi was refused, since its load adds the output layer's bias.
For 18,867 tensors, on a busy machine, the rehearsal took 3.4 s and the load 1.7 s, against 1.9 s for a plain load. We have not tried to shorten it.

## Never zeros

vLLM needs each tensor at its full shape, also where it reads only some rows. Watching the real load too would add the rehearsal's cost again, and would miss `tolist` and native code.
So the client maps only the pages of its ranges, into addresses that are otherwise closed, and the plug-in rounds its ranges out to pages. A stray read is SIGSEGV, and costs nothing otherwise.

## Leases

Each rank asks for its own ranges, and parts on a node share their bytes. If ranks kept their leases, then on a node too small for their union one would queue for ever behind another.
So a lease ends once vLLM has its copy. A part that fits the tier, but not beside `run`'s lease on the small files, at first queued until `--timeout`.
Our first test met that: 28 MB of small experts were charged 42 MB, since a tier counts in pages of 2 MiB.

## One version

A collective would hang beside a rank without the plug-in, so it could only have run under `--split`. Instead each rank posts its digest in torch's store, and then reads those that are there.
That waits for nobody, so it is always on, and it also closes an older gap: two nodes of a replica that a plain `run NAME:TAG` started on different versions.

## Results

Two agents, each with room for 0.8 of the version, and chunks of 256 KiB. Log-probabilities equalled those of a plain start with the same flags, bit for bit.

| model | bytes that the nodes took in | bytes that they read | worse ratio |
| --- | --: | --: | --: |
| SmolLM2-135M, a compiled pipeline | 166,575,201 and 166,464,409 | 162,825,984 and 162,827,136 | 1.023 |
| a random Llama, a pipeline, on 0.32 and 0.36 | 7,889,110 and 7,638,270 | 7,596,032 and 7,596,544 | 1.039 |
| a random Qwen3-MoE, with expert parallelism | 105,438,295 and 104,111,543 | 101,600,256 each | 1.038 |

vLLM's kernel for a CPU ignores which experts are its rank's, and crashes. The test mends that in both starts, and also compares each rank's experts with the source's.

## Not done

The transfer overlaps neither the boot nor the warm-up. The first would need the part before there is a model to rehearse on.
The second needs a proof of [weights last](weights-last.md), and `prove` starts only one node.

## A separate review

It looked for zeros in an answer, and for sound models that the plug-in's guards refuse.

| what broke | mend |
| --- | --- |
| Under `--split`, an embedder gave wrong vectors with no error. The folder lacked `2_Dense/model.safetensors`, and vLLM skips a layer whose file it misses. Jina's task adapters are read in the same way. | vLLM's look-up of such a file now loads it. Showing all other weights in the folder would have fetched `original/` and `onnx/` too. |
| A rank queued for room that only its own `run` held. | It asks for `run`'s files and the versions of `--with` too, so the agent sees that they can never fit together. [A sliver was left](bugs/T18p-part-misses-by-a-folder.md), and has been closed. |
| The check for missing tensors refused a matrix that its model zeroes as it is built. Kimi's attention pads one so; we imitated that in a Llama. | A parameter that the model zeroes or fills is not marked. Its contents cannot tell, since fresh memory is zeros too. |
| An adapter whose base was a downloaded folder, or the hub's cache, was refused. | Such a path goes by its last part, or by its repository. |
| DeepSeek's loader keeps a weight until its scale comes, even from one load to the next. We found no checkpoint that leaves one over. | The rehearsal's zeros become unreadable when it ends. A copy of them that a loader kept would still go unseen. |

These held:

- Dense models in GPTQ, AWQ, W4A16 and W8A8 passed the check, and had equal parameters with and without `--split`, on two ranks. This CPU has no kernels for FP8 or quantised experts.
- So did 12 architectures with tensor parallelism, and 10 as pipelines with a tied output layer. Tied GPT-OSS and Qwen3-Next were refused, and rightly: vLLM does not tie them.
- 201 random parts, in chunks that ended within pages, kept their bytes through evictions, kills of the agent and the ends of their leases.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/parts.md) leaves out.

**With vLLM**

`run` loads every file but the weights. Each rank then rehearses its load on zeros, which shows the layers, experts and slices that it reads, and asks its agent for just those.
Its lease ends a few seconds after it has copied them, and they stay cached until the room is needed. `--tier`, `--no-wait` and `--timeout` apply to that load too.
Before they load, the ranks compare their digests, and the start fails if any differ.

| replica of two nodes, on vLLM 0.32 and a CPU | the version | a node reads | it takes in |
| --- | --: | --: | --: |
| SmolLM2-135M as a pipeline, both of whose stages need the tied embedding | 273 MB | 163 MB | 167 MB |
| a random Qwen3-MoE, with expert parallelism | 203 MB | 102 MB | 105 MB |

Those versions had chunks of 256 KiB, and gave a plain start's log-probabilities. `scripts/test-engines -k test_split -rP` repeats this. It also runs dense models in GPTQ, AWQ, W4A16 and W8A8. `--split` has not run on a GPU, under Ray, in FP8 or on quantised experts.

- The transfer begins once vLLM has booted, and the warm-up follows it. So for a replica on one node, [`--early`](../docs/guides/first-token.md) is quicker. With `--split`, that flag does nothing for the model.
- The rehearsal takes about 0.2 ms for each tensor that the rank reads.
- Tensor parallelism across nodes saves less, since a rank that takes some columns of a matrix touches all its chunks.
- Weights that vLLM looks for beside the shards, such as an embedder's `2_Dense`, are loaded whole when it does.
- A rank fails at once if its part can never fit beside the small files and the versions of `--with`.
