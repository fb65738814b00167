# vLLM takes its weights last

## The problem

Under `--early`, vLLM booted during the transfer, but compiled and warmed up only after the last byte. That is 39 of the stand-in restart's 85 s.
A prototype warmed up on placeholders and then reloaded. It also showed that the obvious ways to do so answer wrongly, with HTTP 200.

## Who starts the load

| option | result |
| --- | --- |
| A middleware that answers 503 meanwhile, as in the prototype | Not built. It needs three flags, and guards only one HTTP front end: `vllm.LLM`, gRPC and a second API process would see placeholders. |
| The worker, at the end of its warm-up | Right for every front end. We guessed that little came after it, and were wrong: the first token took 3.3 s eager and 3.9 s compiled, and 2.0 and 3.3 s on a quiet machine. The load was 0.06 s of that. The rest was two tokenizers, the chat template, and two full garbage collections. |
| **That, unless the API process has promised to ask just before it listens** | Chosen. 0.30 s eager and 0.28 s compiled, at a load average of 150. A worker with placeholders refuses to compute, so a broken promise cannot give a wrong answer. |

The API process decides alone whether it will ask. If both sides judged from the config they could disagree, since vLLM rewrites it for data parallelism.
Ranks do not agree on an order either. A vote would hang if one node lacked the plug-in, so loaders that use collectives are ruled out instead.

## Knowing that every parameter was filled

vLLM's check goes by name, and exempts every layer that has a post-load step, which is every linear layer. A reload only warns.

| option | result |
| --- | --- |
| Compare names | Passes a `qkv_proj` that got no `k_proj`, and experts of which one is missing. |
| Fill with NaN, and look afterwards | On a CPU the weights end up inside oneDNN, out of sight. Integers have no NaN. |
| Count the copied items | A tensor that comes twice stands in for one that is missing. |
| **Watch each copy, and keep the byte ranges** | Chosen. Only copies from the checkpoint's tensors count, since vLLM also copies parameters onto themselves. |

For 6,291 tensors in 1.6 GB, a reload took 4.5 to 5.6 CPU-s, and 5.2 to 6.4 with the audit, before we stopped it from watching safetensors' own calls.
Packing experts was 1.5 s of that, and came after the last byte, so each layer is now packed as it arrives. A plain load took 2.6 s without packing.

The plain order needs a check too. Otherwise a pod that refused a checkpoint would serve it after its restart.

## The audit is not enough

With W8A8 weights on a CPU the audit passed, and the engine then gave NaN. Only a comparison with a plain start finds that, which is why the default is a short list.

| `prove` was run on | result |
| --- | --- |
| distilgpt2; Gemma 2 on two ranks; Granite; a Llama with adapters enabled, with two pipeline stages, and with data parallelism | proven |
| A tied Qwen3-MoE on vLLM 0.33, 0.34, 0.35 and 0.36 | proven |
| W8A8; Granite with our packing taken out | **failed, rightly** |
| FP8 blocks; a small DeepSeek-V3; eager pipeline stages | the plain start failed, so nothing is known |

For the fleet's record we weighed a variable, a file, and the store. The first two need every deployment changed. A tag needs nothing new, and costs each worker
of an unlisted engine one or two small reads of the store as it starts. There is no `untag`, so a failure moves a second tag away from the first.
The key includes the tensors' names, since an extra scale can change what a reload must do. So a version that lacks a tensor is not covered by a proof, and starts in the plain order, whose check is below.

## A missing tensor in the plain order

A version that lacks a tensor fell outside an operator's proof, and vLLM then served it from unwritten memory. So did every engine under a plain `run`.

| option | result |
| --- | --- |
| A second proof, whose key leaves out the tensors | Not built. It guards nothing while the store is down, and nothing on an unproven engine. |
| The audit on every load | Not built. By the figures above it costs 10 s for 90,000 tensors, and a loader that it cannot see through would stop a fleet. |
| Refuse a layer that gets fewer bytes than its siblings | Not built. It misses the output layer, and Gemma's layers rightly differ. |
| **Mark up to some 8,000 words of each parameter that vLLM exempts, and look for a mark that is left** | Chosen, and it replaces the audit in this order. A mark that is left proves that the memory was never written. The objection to NaN does not hold here, since the kernels take the weights only afterwards. |

We built a small random model of each text architecture that both transformers and vLLM 0.32 know. 68 of them loaded on a CPU. None was refused, and each was once a matrix had been taken out.
The others could not be made small, or failed in vLLM for other reasons. No quantised checkpoint was among them.

### Pooling, multimodal and drafted engines

The check at first skipped every engine that never takes its weights last, and padded experts. Those engines keep a plain start's order and refuse swaps, so no placeholder of ours
could stay in them. But they served a checkpoint that lacked a tensor, and the largest models are all multimodal.

| option | result |
| --- | --- |
| Refuse their start too | We loaded small models of 44 such architectures. Jamba's classifier has an output layer that it neither loads nor uses, so it would have been refused. Another 43 could not be made small or failed in vLLM, and any of them may be alike. |
| Refuse a layer whose like in another block was filled | Not built. It misses heads and projectors. |
| **Let the start pass, and have the layer raise when it is used** | Chosen. It cannot refuse a layer that is never used. But the server may be healthy until its first request, and a kernel that reads the weight without calling its layer goes unseen. |

A tower that is wholly absent only warns, since the warm-up runs it and such a checkpoint serves text rightly. A draft is not judged, but its main model now is.
Padded experts are marked in the first row of each matrix. Marks that are left are taken back, in case they covered values that the model had set.
Reading for this, we found that placeholders also went into the experts' padding, which no load writes. They are zeros there now.

## The newest vLLM

0.36 has no CPU wheel, and wants `triton-cpu`, which we could not get. Forcing its runner for other processors failed on seven missing kernels.
It runs unchanged with 0.32's C++ kernels and `TRITON_INTERPRET=1`, and on the model runner that GPUs use. That found a real fault: from 0.35 the default reload
is "direct", which raises on a CPU. We ask for the old kind there. No user runs that mixture, so 0.36 is not on the default list.

## Figures

The manual has them. Our first measurement on a quiet machine fixed the transfer at 90 s, which a compiled warm-up outlasted. Seconds from the last byte to the first token, in its two runs that ended in time:

| | weights first | weights last |
| --- | --: | --: |
| SmolLM2-135M, compiled | 82.7, 73.4 | 49.0, 26.0 |
| 1.6 GB of experts, compiled | 75.9, 54.6 | 49.1, 15.2 |

The script now holds the last shard until the engine waits for it. On a busy machine, the compiled SmolLM2 then took 103 to 186 s against 0.42 to 0.49, and the eager experts 4.1 to 14.3 s
against 0.66 to 1.05. The manual's figures are from a machine that ran nothing else.

## No GPU

We asked for an H200 eight times, and none could be started. So the experiments on the last hop have still not run, and neither has any of this on a GPU.
Untried there are captured graphs, the direct reload, the audit on FP8, and whether two compilations agree bit for bit, which a proof needs.

## A separate review

It ran real `vllm serve` on a CPU, and read vLLM's reload to aim.

| what broke | how it was found | the rule now |
| --- | --- | --- |
| **A wrong answer with HTTP 200.** One expert's tensor was in two shards. The audit passed, and the log-probabilities differed from a plain start's. A repeated `q_proj` failed a start that succeeds in the plain order. | real servers | The shards' headers are read first. A tensor in two shards that vLLM reads keeps the plain order, and refuses a swap. |
| The keys of the proof and of the compile cache hashed `training_args.bin`, which counts as weights and so arrives last. An unlisted engine then loaded nothing, and a listed one compiled nothing, until the transfer's end. | reading | A trainer's state is not hashed, and the choice of order waits for no file. |
| An unlisted engine asked the store even when its weights were all there, and each of two reads had 2 s. | reading | The look-up ends when the weights arrive, and both reads share 2 s. |
| One slow read made one rank choose the other order. | reading | Where one process starts them all, tensor-parallel ranks take the first one's answer. |
| A proof held across vLLM's switches, such as `VLLM_USE_DEEP_GEMM`, and across its two model runners. | reading | Both are in the key. |

These held: SIGTERM and SIGINT while the front end waits (1 s, and no process left), a worker killed then (exit 1 after 11 s), an adapter from `--lora-modules`
that is loaded before the weights, and the second model runner on 0.32, which is the default wherever `triton-cpu` is installed. So did the kernel that small dense layers
get on AMX, eager and compiled, though forced on a processor without AMX.

These are left:

- If the store is down while the weights come from a disk or peers, an unlisted engine begins to copy them up to 2 s late. Giving up at the agent's first complaint gained nothing,
  since the agent tries again for 6 s before it complains.
- A proof compares one version's values. A value that an engine freezes during its warm-up, such as a KV cache's scale, goes unnoticed if that version has the default. We had no engine on which to try that.
- Variables that are not on or off are not in the key, since some name a node's cores or addresses.

## A stall that is not explained

An outside check holds back an embedder's last layer, and starts vLLM early without the plug-in. It gave the right embedding in two of four runs, and no answer in 300 s in the others.
We have the log of one of those. While the read of that one file hung, the agent read no other weights for four minutes, until it read without a grant.
Six tries with files of the same sizes and no engine did not repeat it.

## Rare cases in 0.4.0

The plain order is kept too if the weights have all arrived by the time they are needed, or if the choice would have to wait for a file.
That is a shard whose header the manifest lacks, or a small file that is named like weights, other than a trainer's state. To keep that order everywhere, set `CHAINLOAD_WEIGHTS_LAST=off`.

That small version in the store is the record, and its `proof.json` describes the engine. Your servers need no new setting: each asks its agent for the record
as it starts. If the store does not answer in 2 s, or the weights all arrive first, it keeps the plain order. On one node, tensor-parallel ranks share one answer.
Other ranks ask for themselves, and if their answers differ, that costs only time.

- If the transfer ends during the warm-up, all of the load comes after the warm-up. It then costs about half a millisecond more for each tensor than a plain load, which matters for a model with tens of thousands of tensors.
