# The last hop: from the RAM tier into a GPU

**Not shipped, because it has not run on a GPU.** The loader, its tests and its guide are in [last-hop.patch](last-hop.patch), which applies to 217be397.

By InstantTensor's published figures, vLLM's default loader needs 21 s to copy 640 GB to eight GPUs, whose links could take it in under 2.

## What a prototype measured

One H200 on PCIe 5, 16 Xeon cores and driver 580. A 16.06 GB BF16 checkpoint with Llama 8B's shapes went from an agent's RAM tier into tensors that already existed.
Each figure is the median of three fresh processes, each peer is at the best settings that we tried, and every load was bit-equal.

| way | GB/s | range | CPU-s a GB |
| --- | --: | --: | --: |
| the bus, from one pinned buffer | 53.6 | 53.4-53.6 | |
| safetensors | 6.4 | 6.3-6.5 | 0.16 |
| tensorizer 2.12 | 7.4 | 7.2-9.6 | 0.40 |
| Run:ai's streamer 0.19 | 35.5 | 35.3-35.7 | 0.24 |
| fastsafetensors 0.5 | 38.4 | 37.8-39.6 | 0.33 |
| InstantTensor 0.2.3 | 43.4 | 42.6-43.7 | 0.34 |
| staged through pinned buffers, by 12 threads in C | 41.5 | 40.7-41.8 | 0.19 |
| the tier's pages, registered during the load | 21.2 | 21.1-22.0 | 0.03 |
| **the tier's pages, registered beforehand in 0.41 s** | **52.0** | 51.8-52.5 | 0.001 |
| the same, kept coded and decoded on the GPU | 72.8 | 71.9-73.0 | 0.002 |

One rank of eight got 42 GB/s from registered pages, and 20 staged. Decoding is left out: it needs a coded tier, and a rank that wants some columns
must fetch whole rows, so one of eight got 20.7.

## The design

| question | chosen | instead of |
| --- | --- | --- |
| Who registers, and when? | One thread, which also makes the copies, and registers only after 50 ms without one. So nothing is unregistered under a copy. | Registering beside a load, which halved the prototype's speed. |
| In what pieces? | 128 MiB. A copy cannot span two registrations, so rectangles are cut there. | Whole files: 2 GiB blocked every other thread's CUDA calls for 85 ms. |
| Where do staging buffers come from? | Each thread registers its own huge pages, when it first needs them. | `cuMemHostAlloc`, which took 35 ms for 64 MiB. That is more than the prototype's gap to InstantTensor. |
| What makes the copies? | Python threads, with `memmove` and the driver through `ctypes`. | C, which would make the package more than pure Python. |
| What does a failure midway leave? | NaN in every target. Names, shapes and types are checked before the first byte. | Waiting for the whole version, which gives up the overlap. `wait` does that for a swap. |
| How does transformers use it? | Its `safe_open` is wrapped for one call, so it still builds, converts and checks the model. | A `state_dict` on the GPU, beside which transformers reserves the model's size again. |
| How does vLLM use it? | A dispatch mode beneath the audit takes over `copy_`. It knows a source by its storage, and forgets one that is written. | Read-only tensors on our mapping, which crash a model that changes a tensor in place. |

## What has been run

Only on a CPU, behind a stand-in driver that delays each copy until it is waited for, and refuses one that spans registrations.

- Whole tensors and each rank's slices are bit-equal: registered, staged and mixed. So are transformers' logits, also after a swap and a rollback.
- A changed file, a killed agent, a refused copy and an interrupt each give an error and NaN. The lease outlasts the last registration.
- vLLM 0.32 gives a plain start's log-probabilities with every byte copied by us: Llama on one rank, Qwen3-MoE on two, and Llama on two with its weights last.
- The tests caught five deliberate faults, among them a buffer that is reused too soon.

## Next steps

1. Apply the patch, and run `scripts/test-gpu` on a GPU. It checks all the above but vLLM, under a captured graph, and times it against InstantTensor.
2. The goals are 1.15 times InstantTensor's speed on a tenth of its CPU when registered, level with it when staged, and 40 GB/s for one rank of eight.
3. If staging falls short, suspect the interpreter's lock, and try a larger `STEP_BYTES`. Column slices are gathered by `cuMemcpy2D` from host to host, which may take a lock in the driver.
4. Fill in the guide's last section, and mend the pages that say that nothing has run on a GPU.

## Published figures for vLLM's loaders

These are from InstantTensor's own benchmark, from a tmpfs into H200s.

| vLLM's `--load-format` | one GPU | eight GPUs | under `--early` |
| --- | --: | --: | --- |
| the default | 4.8 GB/s | 30.5 GB/s | takes each shard as it lands |
| `instanttensor` | 48.5 GB/s | 56.9 GB/s | starts when the last shard has landed |
| `runai_streamer` | 7.4 GB/s | 8.6 GB/s | the same |
| `fastsafetensors` | 3.7 GB/s | 10.9 GB/s | the same |
