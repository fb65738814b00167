# A compile cache that serves tomorrow's version

vLLM's cache key includes the model's path. Ours differed on every node, so a published cache never hit. A
[stable path](early-start.md#one-path-for-a-version) mends that for one version, but tomorrow's has another digest.

| option | what goes wrong |
| --- | --- |
| a path named for the model instead of the version | During a rollout, one path would lead to two versions. It also keeps the key when the architecture changes. |
| vLLM's own `cache_dir` setting | It skips the key altogether, so a stale cache is run. |
| replace the path in `ModelConfig.compute_hash` | vLLM also uses that hash for `system_fingerprint`, and to tell a draft model from the main one when it balances experts. |
| **replace it only when the compiler's caches ask** | It needs the plug-in, and so `--early`. |

The path's place is taken by a digest of each tensor's name, type and shape, and of every other file except a few that are known not to
matter. If a file is unknown, the key changes, which costs only time. The headers come from the manifest, so the key is known before any weights are.

Our wrong guess was that compiled graphs never hold weights. With Inductor's `freezing` they do, and vLLM turns that on for a CPU's
`max_autotune`. The plug-in then leaves the path in the key.

## The cache is not under the model's admission

`--with` could have carried it, but then a cache that is unknown or does not fit would stop the server. So it is a load of its own that never
queues, and starts only once the model has its room, so that it cannot evict it. Its lease ends as soon as it is copied.

## Measured

With vLLM 0.32 on the CPU, a cache was built on one node, and used on another node for a version with other weights. The two had different tier
directories, and the key was `99215e6d…` on both. The text equalled that of a start with no cache, and differed from the first version's.

That build cannot load the graph that it saved: it logs a load failure, and traces the model again. It does reuse the compiled kernels.
The first token came after 202 s without the cache and 150 s with it. Those are single runs on a machine with a load average of about 40, so
they show little more than the direction. We saw no saving from a cached graph, and ran nothing on a GPU.

## Times, several caches, and a late copy

An outside check ran real ninja on our copy, and it built 4 of 4 steps again, where after `cp -a` it built none. FlashInfer leaves staleness to ninja, and its cache lies outside vLLM's.

| where the times come from | what goes wrong |
| --- | --- |
| one fixed time for every file | ninja wants an output no newer than its own record of it, and no older than the headers outside the cache. No one time is known to lie between. |
| ninja's own logs | It serves one tool, and not make or numba. |
| a list inside the version | The same files would give another version after `touch`. |
| the version's record | Every head of every load would read 1,200 times that it has no use for. |
| **a file beside the manifest, read only for a compile cache** | It needs the store, which a cached version does not. So `run` gives it half of its wait, and then warns and does without. |

The copy used to begin once the model was ready, so all of it was waited for. It now begins when the cache arrives, eight files at a time. If it has ended before the model is ready, there is
no wait and no second look at the model, which narrowed [W5c](bugs/W5c-last-look-waits-for-a-slow-agent.md) to caches that are late. A copy that is late was first dropped (H39b), and then waited for (H39c).
Since `run` stays, there is a third way: it goes on beside the command, and adds only what is not there, since the engine may be writing too.

## Rare cases in 0.4.0

Use the same places on every server, since compiled files may mention them. Files that are already there stay, unless the cache has one of that name.
The copy follows no link that another user could have made. Its files get the times and execute bits that they had when they were published, so ninja and make
build nothing again. Those come from the store: a cache that was published in place in a bucket, or before 0.3.0, has none, and while the store is down `run` warns and does without,
after half of `--compile-cache-wait` at most. A file that is already there with the same bytes then keeps its own.

Caches are loaded and copied while the model loads, and a model that is ready waits 10 s for them at most (`--compile-cache-wait`). One that is unknown, does not fit,
or has not arrived by then costs a warning and the compiling. One that is still being copied follows while the command runs, and then replaces no file.
A process called `cache-copier` makes each copy. If the command ends first, that is given up, so give a longer wait to a `run` whose only job is to copy.
After such a wait the agent checks the model again. If it has gone or is slow, `run` hashes the model itself, and starts without it.
A cache has space only while the model has, so it never keeps the model from its room. A stale one has another key, so vLLM ignores it.

vLLM's key includes the model's path, which is [the same on every node](../docs/concepts/tiers.md#where-a-version-goes) but names the version. Under
`--early`, the plug-in puts a digest of the architecture in its place: the settings, the code, and the tensors' names, types
and shapes. So today's cache serves tomorrow's weights. Build the cache under `--early` too, or its key will differ. The
plug-in keeps the path if weights may be folded into the compiled code (Inductor's `freezing` or `max_autotune`).
