# A live server follows a tag, and loads adapters by name

## The problem

An outside check restarted a small `vllm serve` for a new version, and lost 55 s of service. Its prototype swapped in place instead. But `run`'s lease
could not end, so a node needed room for three versions; nothing said what a server was serving; a drain had no bound; and a replica's other nodes had no lease.

Except where a figure is given, the options below were weighed by reading, and not built.

## Getting into the server

| option | result |
| --- | --- |
| The plug-in patches vLLM's application, when a variable says so | A server without the package, or another engine, would ignore `--follow` in silence. |
| `run` ends a command that has not said hello in some minutes | It kills a server that is already answering. |
| **`run` adds `--middleware` to the command** | Chosen. It is vLLM's documented hook, and fails without the package. The price is that `vllm serve` cannot be hidden in a script. |

## Who holds the leases

The API server cannot lease on another node, so each worker leases for itself, on a thread, and the API server polls them with one exact version. Every node
reading the tag for itself would need a vote. At the start, the same steps bring all workers to the first node's version, whose tokenizer is the one in use.

| ending `run`'s lease | result |
| --- | --- |
| The server unlocks the descriptor that it inherited | That ends every copy. But the agent then deletes the lease's file, which `run` and its keeper take for a spoilt model. Spawned workers also have no such descriptor. |
| Workers lease the first version too, and `run` lets go at once | The end of a start would need the agent. |
| **`run` hands down no copy, and a worker sends it a word after the first swap** | Chosen. With no keeper for that lease, `run` itself stays if a launcher leaves the server behind. |

## A drain that does not end

Aborting the stragglers fails requests, and freezing them across the swap mixes versions. So the swap gives way, and is tried again after four times the bound.
A request counts only from the end of its body, so that a stalled upload does not put off every swap. A client that stops reading a long stream still can.

## Canaries

They are a second tag. An override for each node would move any server, but tags cannot be deleted, so an override would stay for good, and each poll would cost twice as much.

## Adapters

- We first meant to tie a lease to the workers' cache. But a worker reads the folder again in the middle of a step, once the adapter has left that cache, and
  a failure there ends the engine. So the lease lasts while the API server knows the name. vLLM never forgets one, so we drop idle ones.
- vLLM asks resolvers only under a variable that also opens `/v1/load_lora_adapter`, for any path. We ask them ourselves, for allowed names.
- We took a list of names for a guard. It is none by itself, since an agent serves a cached digest under any name. Hence the socket's `published`.

## Results

Real vLLM 0.32 on a crowded CPU, with four clients, a tier for two versions, and the agent killed in the fifth of ten swaps. No answer failed or differed from a fresh start's.

| engine | pauses, drain included |
| --- | --- |
| a tied Llama of 3 MB, eager, started early; two runs | 0.10 to 0.34 s |
| the same on two nodes, and a small mixture of experts, compiled | 0.13 to 0.47 s |
| SmolLM2-135M in FP32, with a load average near 70 on 32 cores | 0.96 to 1.99 s, of which 0.24 to 1.05 were the drain |

SmolLM2 only just met the test's limit of 2 s. In a later run, at low priority and with a load average near 90, it failed that limit: 1.9 to 4.6 s, with every answer right.
The small models took 0.11 to 0.50 s in that run. It has not been timed on a quiet machine.
With the emptying of the prefix cache taken out, the test failed at its first swap, as it should.

### Where SmolLM2's pause goes

A load took about 1 CPU-second, two fifths of it in the kernel, with 90,000 page faults. In a profile of 1.1 s, oneDNN's packing was 0.36 s and the copies 0.26. Most of the rest was vLLM's Python.
We packed the tied output layer a second time, for 0.11 s, and now share the embedding's copy. That gain is from the profile: the runs are too noisy to show it.
Packing while the old version serves would take most of the rest out of the pause. It was not built, since it needs a second model's memory in the engine, and a reload of our own.

**The limit of 2 s is still missed.** These are three runs side by side, twice. Every answer was right.

| load average, on 32 cores | longest pause of each run | pauses over 2 s | drain | the rest |
| --- | --- | --: | --- | --- |
| 90 to 200 | 3.33, 2.50, 3.67 | 7 of 30 | 0.21 to 2.84 | 0.68 to 1.39 |
| 20 to 40 | 2.13, 2.64, 1.70 | 3 of 30 | 0.22 to 1.64 | 0.64 to 1.00 |

A single run at about 100 had a pause of 3.78 s. In the second row, each pause over the limit had over 1.2 s of drain, which is the running requests' own time.
We tried a quiet machine, but gave each run 170 s without having timed one, and all were cut off. A run takes over four minutes, much of it to convert the model and to serve it from the test's store.

## A separate review

It used real vLLM 0.32, and the stand-in on real agents for faults. Each of these has a test that fails without its fix.

| what broke | cause | fix |
| --- | --- | --- |
| Under `--adapters`, a request for the base model got an adapter's answer, with 200. In all, 17 of 90 answers differed. | vLLM's kernels for a CPU read the slot -1, which means no adapter, as the last slot. 0.36 has mended that. The first test allowed no batches. | Workers mask those rows. |
| An adapter for another model answered 200, as the base model or with padded weights. | vLLM skips layers that it cannot find, and pads small ones. | Workers check its layers and hidden size first, which reads it twice. Our first check refused a right `lm_head`, which vLLM pads. |
| A staged version that was written to ended a server that did not serve it. With the agent away, it was swapped in. | Its keeper was armed from the start, and only the agent looked at its files. | The keeper is armed at the swap. Workers look at the files' times before and after loading, and lease it anew. |
| A client that stopped reading put off every swap. | Its request waited to send. | Answers go through a queue. |
| A server with a stopped worker never exited. | vLLM's shutdown waits for running requests, and the pause had no bound. | Every step has the bound, and the process exits 10 s after its SIGTERM. |
| A server behind a shell lost its lease when `run` was killed. | That lease has no keeper. | Workers lease the first version too, in the background. |

These held: ten kinds of request on eight endpoints, through swaps and with the first folder evicted; a tag that moved to another architecture, tokenizer,
chat template or sampling defaults; and a client that left in mid-stream, whose adapter was then evicted. We expected its request to outlive the lease, but found none left to abort.

A beam search did differ during swaps. But it differs on a plain server too, in 3 of 15 tries beside `/generative_scoring` and in none without, so the test kept those two apart until the mend below.
The test of a long request slept for 10 s and raced with that; the request now runs until it is told to end.

What is left:

- A server that always has a request longer than `--drain-timeout` never swaps. A bounded pause, no failed request and a sure swap cannot all be had.
- The shapes of an adapter's experts are not checked, and that check has run only on Llama.
- A server that speaks gRPC and lacks our package runs none of our code, so nothing refuses it. It never follows, and names no version.
- `status` lists only servers that follow a tag.
- `/inference/v1/generate`, `/v1/systemone` and `/cohere/v2/chat` were not tried. They pass the same turnstile.

## The last wrong answers

That review left four ways to a wrong answer with 200. The first three are plain vLLM's too, but a user cannot tell whose they are.

| what | cause | rule |
| --- | --- | --- |
| A beam search beside scoring | It had nothing to do with swaps. If one request names tokens, `Sampler.forward` throws away the most likely tokens of the whole batch. | Each row keeps what it asked for. Keeping such requests apart would have cost throughput. |
| `/invocations` answered as the base | It overwrites `model` with a header, even an absent one. `VLLM_SKIP_MODEL_NAME_VALIDATION` had the same effect on any endpoint. | The middleware notes what the client named, and `add_request`, where every endpoint ends, refuses any other adapter. |
| An adapter for another model of the same shape | Nothing read `base_model_name_or_path`. | It must hold our digest, or be one of our names. Asking for a digest alone would refuse nearly every adapter there is. |
| gRPC from a `--config` file | We looked at the words of the command. | We look at the parsed flags. And `add_request` refuses whatever the middleware has not seen, so a new front end fails instead of mixing versions. |

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/following.md) leaves out.

**Following a tag**

Following is accepted only for [the engines on which a swap is proven](../docs/guides/following.md#which-engines-can-swap), which today **excludes every GPU**.
It also needs `--served-model-name` and a single API server, and rules out gRPC, the Rust front end and stored responses. Any other server
exits before it has answered anything, and its log gives the cause. Under either flag, the engine also refuses any request that has gone around the middleware.
It zeroes each block of the KV cache that changes hands, so one request's NaN reaches no other. If a worker dies, the server exits with 1, or with 65 if a file on its node was spoilt.

The server reads its tag every 5 s (`--poll-interval`), which costs the store two small requests. When the tag has moved:

1. The new version is loaded and leased while the old one serves. A node needs room for both, and never for a third. This load uses the whole link, so `chainload prefetch` it first if that matters.

**Moving a few servers first**

Start a few servers on `llama:canary` and the rest on `llama:prod`. Move `canary`, and then `prod`. To roll back, tag the version that `chainload status` shows under `BEFORE`:

```text
FOLLOWING     SERVING             BEFORE              SERVERS  ON                          STATE
llama:canary  llama@77be0c1f55d2  llama@9f2c41d07a3b  2        node-1, node-2              current
llama:prod    llama@9f2c41d07a3b  -                   38       node-3, node-4 and 36 more  current
```

In `status --json`, each node has these as `servers`. A server that does not follow a tag appears only as a lease, in `ls`.

**A replica on several nodes**

With `--nnodes`, start every node with `--follow`. Only the first node reads the tag, and the swap waits until all have the version.
If the tag moved between their starts, the others take the first node's version before anything is answered. Separate replicas swap at separate moments.

**When a swap cannot happen**

| cause | what the server does |
| --- | --- |
| Followers on one node hold different old versions, and so leave no room for the new one. | They first meet on one of those, and so a server may briefly serve a version that its tag named earlier. |
| A request still runs after `--drain-timeout`, which is 30 s. | It lets the held requests through, and tries again after four times as long. It never cuts a request short, so a server that is never without such a request never swaps. Set the timeout above your longest one. A client that stops sending or reading does not count. |
| Loading the weights into the engine fails, or takes ten minutes. | It answers 503 and exits with 1. Its restart takes the version that the tag has then. |

**Measured**

`scripts/test-engines -n 3 -k ten_swaps` makes ten swaps and rollbacks under four busy clients, in a tier that holds two versions, and kills the agent during one.
It compares every answer's log-probabilities with those of a fresh start. On four threads of a crowded CPU, no answer failed or differed.
Requests were held for 0.1 to 0.5 s with models of 3 MB, and for 0.9 to 2.6 s with SmolLM2-135M in FP32, at a load average of 20 to 40 on 32 cores.
At 90 to 200, the longest pause was 3.7 s. A pause is the longest running request, plus the time that the engine takes to copy the weights, which was 0.6 to 1.0 s for SmolLM2 at the lower load.

**Adapters**

A client can load only a version that was published under a name that matches `--adapters`, and that has an `adapter_config.json`. The flag may be repeated, and `*` also matches `/`.

| status | cause |
| --- | --- |
| 400 | vLLM would not apply all of the adapter: its rank is too high, or a layer has other sizes, holds NaN, or is one for which the server takes no adapter (see vLLM's `--lora-target-modules`). Or it would not act as its merge (below), or it brings its own embedding, or was made for another model, or the request names two adapters. |

An adapter must act as it would if it were merged into the checkpoint. For these layers it would not, so merge it or train it without them:

| layer | example |
| --- | --- |
| A kernel reads its weight directly. | `kv_b_proj`, `conv1d` |
| vLLM reorders or changes its matrix as it loads. | Llama 4's `q_proj` and `k_proj` |
| It is an embedding that scales its rows. | Gemma's, with `--model-impl transformers` |

A loader that skips the model's own loading code, such as `sharded_state` or `ipc_cache`, does not show what becomes of a matrix. There every adapter gets 400, unless `CHAINLOAD_ALLOW_UNCHECKED=1` is set.

Many models have the same shapes, so an adapter must say which one it is for. The `base_model_name_or_path` in its `adapter_config.json` must hold the served version's whole digest,
or else be its `NAME` or one of its `--served-model-name`. For an adapter that was trained on `meta-llama/Llama-3.1-8B`, give `--served-model-name llama meta-llama/Llama-3.1-8B`.
Case does not matter. A folder of the hub's cache counts as its repository, and any other absolute or `./` path goes by its last part, so `/data/Llama-3.1-8B` fits too.
Only a digest tells two versions of one name apart.

Every endpoint answers with the adapter that was named, or refuses. `/invocations` takes it from `model`, or from the header `X-Amzn-SageMaker-Adapter-Identifier`.
On a CPU, vLLM 0.32 applies an adapter to requests for the base model that share its batch, and on any device it scores a prompt with another request's output layer. `--adapters` mends both, but `--lora-modules` alone does not.
