# W4. The live-swap example took a version that lacked a shard, and served a mix or killed the engine
Status: fixed

**How it showed.** Without shard 5 of 9, real vLLM answered as neither version does. With an index file, the engine died.

**Found by** the first reviews, of fe1f93d.

**Cause.** The top-level safetensors files were left out of the comparison, and vLLM keeps the old values of what it is not given.

**Fix.** Both versions must have the same files, and each shard the same tensor names, types and shapes.

**Test.** `python/tests/test_live_swap.py::test_only_the_weights_may_differ`, which fails without the fix.

**Cost.** A version that is sharded differently now needs a restart.

**Review.** Tried 11 versions on a stand-in for the engine: moved, retyped, reshaped and missing tensors, and empty or cut shards. One that was cut was taken:
[W4a](W4a-live-swap-takes-a-cut-shard.md). The changed test is stricter: it keeps its three cases, with real safetensors files, and adds five.
