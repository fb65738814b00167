# A live swap answers as a fresh start does

## The problem

An outside check swapped a real vLLM 0.32 to a version in which every matrix had changed. It then answered as neither version does.
Our own test had missed that, because it changed only `down_proj` in one shard, and compared only texts.

vLLM's `reload_weights` repeats the processing of each layer that was loaded, and copies back only registered parameters. On a CPU that misses two things:

- A tied output layer loads nothing of its own, so it keeps multiplying by a packed copy of the old embedding.
- Experts are packed for their kernel only at the first load. After a reload the kernel reads the checkpoint's layout as its own.

Reading for more of the kind, we found a third. If a checkpoint says "tied" and also stores `lm_head`, vLLM ties it or not by comparing the first
version's values. A later version cannot undo that choice.

## Options

| option | result |
| --- | --- |
| Pack the two again, and trust the rest | Right for what we ran. But each kind of layer and device has its own such steps, and all of them fail in silence. |
| Ask a canary prompt after each swap | There is nothing to compare it with, unless a fresh start has already run that version on that hardware. |
| Build a second model, and compare its tensors | Twice the memory, and it would miss this very bug: the packed copy lives in a closure. |
| **Pack again, and accept only tested traits** | Chosen. Each worker lists its traits, and a test ties the accepted list to the cases that are run. |

With the packing taken out again, SmolLM2 and the mixture of experts failed the new test at their first token, and an untied Llama passed.

The cases cover each trait, and each architecture both eager and compiled, tied and not, on one rank and two. They do not cover every
combination: that would be 96 pairs of engines, at one to three minutes each. The price of the rule is that no GPU may swap until the cases have run on one.

## A swap that fails half way

Shutting the engine down from the caller fails if the caller is interrupted, and leaves a moment in which the prefix cache is stale. So each
worker refuses to compute from the start of its load, until the caller has heard from all workers, has emptied the prefix cache, and says "resume".

## The weight cache's key

`WeightCacheKey` hashes the shards' names and headers, which two versions of one model share.

| option | result |
| --- | --- |
| Wrap `hash_checkpoint` | Our first plan. The daemons of `vllm preload` are spawned, and load no plug-ins, so they would never have matched their engines. The function also moved between 0.32 and 0.36. |
| **Set `ModelConfig.revision`** | Chosen. It is part of the key in both releases, and travels to the daemons with the config. It is in the compile cache's key too, so the plug-in takes it out there. |

The daemon needs a GPU. The test makes the key in a spawned process with no plug-in, as the daemon does. Without the hook, the two versions' keys were equal.

## Hooks that fail alone

vLLM 0.34 renamed `compute_hash`, and one `try` around all hooks then cost the whole early start. Each has its own now.
0.36 needs `triton-cpu` to run on a CPU, and has no CPU wheel, so the tests run only its configuration code.

## A separate review

It combined traits on real engines, and got no wrong answer from an accepted swap. Two accepted swaps did cost the engine its service.

| tried | result |
| --- | --- |
| Open early, swap, evict the old version, and then chat with default settings and a grammar | **Broke.** `LLM` reads its sampling defaults on first use, from the folder that it started on, and raised an error. `swap` now has it read them first. The answer then equals a fresh start's. |
| Experts of size 40 on each rank | **Broke.** Their kernel pads them to a multiple of 32, the reload cannot fill that shape, and the swap failed half way. It is now refused. |
| A tied Llama on two ranks with every bias, one KV head, YaRN, 1,001 tokens, and no prefix cache | Held, there and back. |
| A tied Qwen3-MoE on two ranks, with a dense layer among its experts | Held, there and back. |
| The kernel that vLLM gives small layers on a CPU with AMX, forced on for a tied Qwen2 on a CPU without | Held. No real AMX has been run. |
