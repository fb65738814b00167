# Every answer is a fresh, lone server's

A separate test, by a model, got seven kinds of wrong answer with HTTP 200 from real vLLM: [E1](bugs/E1-rollback-answers-garbage.md) to [E7](bugs/E7-split-picks-another-tokenizer.md).
Our own tests had used only sound weights, at the paths that `run` gives. The causes were of two kinds: state that outlives its owner, and guards that took the unknown for sound.
None of the options below was timed. Those that were not chosen were judged by reading vLLM 0.32 and 0.36.

## The KV cache

| option | verdict |
| --- | --- |
| Refuse weights that are not finite | Kept for adapters, where it is cheap. It misses finite weights that overflow. |
| Zero the whole cache in each swap | Kept, since `swap` has no hook at the engine's start. It misses one request's NaN reaching the next. |
| **Zero each block as it changes hands** | Chosen under `--follow` and `--adapters`. vLLM has the machinery, for caches of mixed kinds. Its first runner on a CPU skips sliding windows, so we add those. |

## One version behind an endpoint

| option | verdict |
| --- | --- |
| The front end asks every worker, before it listens | vLLM's call returns only the first engine's replies. There are several kinds of front end, and the mix is found only after the load. |
| Compare in the engines' hash of their settings | vLLM compares that only for models with experts. |
| **Each engine names its version in its greeting** | Chosen. Engines greet before they load plug-ins, so we wrap the function that their process starts with. Ray has no greeting, so there each worker compares its files with the revision in the settings that it was sent. |

## Adapters

- **Scored prompts** could have been refused. But each runner hands the output layer a slice of the batch, and a slice's offset says whose tokens it has. So they are mended.
- **Sizes** come from the layers that the adapter manager has wrapped, before fusing and splitting. The earlier check walked the model, and so passed layers that take no adapter.
- **One step** checks and adds an adapter, in place of vLLM's resolvers. A step that raises on one rank puts all later replies out of step.

## Guards

A hook that only saves time still logs and goes on. A guard that does not fit ends the start, but only of a model of ours, since the plug-in loads into every vLLM beside it.
`CHAINLOAD_ALLOW_UNCHECKED=1` waives a doubt, and never a known mix.
