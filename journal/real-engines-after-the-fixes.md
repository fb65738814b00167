# Real engines, after the fixes

vLLM 0.32 on a CPU and transformers 5.19, with the Python package of commit 98aecf2. The first three rows ran on a debug build of that commit, and the others on one with the same `run`,
from minutes before. The machine was at a load of 55 to 160 on 32 cores. Each ran once, unless its row says otherwise.

| what | result |
| --- | --- |
| [W2](bugs/W2-engines-take-late-for-absent.md): transformers, with an old `.bin` beside late safetensors | It loaded the new weights, twice. |
| W2: vLLM without the plug-in, and no dtype in its settings | The same dtype as after a plain start, twice. |
| W2: vLLM without the plug-in, and a late projection | The same embedding. At a load of 160, an earlier run gave no answer in its 300 s, which the reproduction also calls fixed. |
| [W3](bugs/W3-links-hide-late-files.md): vLLM through a folder of links, with a late projection | The same embedding. |
| [W4](bugs/W4-live-swap-mixes-versions.md): a live swap to a version that lacks a shard | Refused, and the engine answered as before. A swap to a whole version, and back, worked. |
| `vllm serve` boots before any weights, through a kill of the agent | The same text as after a plain start. |
| `vllm serve` when a shard is corrupt | All its processes were gone 10.5 s after `run` said so, and 10.2 s as process 1. Exit code 65. |
| `vllm serve` when `--timeout` passes | 10.3 s, and 10.2 s as process 1. Exit code 124. |

The outside check's stretch of early starts held too.

## W3's first reproduction cannot pass as it is

It starts a Python that has our package, and its control demands that `os.path.isfile` say no for a late file, until it has installed the cure itself. That "no" is W2.
So it passes only where W2 lives, and it now reports a broken control. A copy whose control asks the kernel, with `posix.access`, has the same three checks, and says fixed.
