# E8k. `vllm preload` and Run:ai's loader take a checkpoint that lacks a tensor
Status: fixed

**Found by:** A separate reading of the vLLM plug-in, by a model.

**How it showed:** Both loaded a Llama without one `k_proj`.

**Cause:** The check hooked only vLLM's default loader, and the daemons of `vllm preload` load no plug-ins.

**Fix:** Run:ai's loader has the same hook. `preload.py` starts each daemon through a function that installs it. By reading, `sharded_state` checks its own keys.
Other loaders are refused ([E8l](E8l-load-that-no-check-has-seen.md)).

**Test:** `test_other_ways_to_load_need_every_tensor_too` in `python/tests/engines/test_gaps.py`, on vLLM 0.32. It stands in for Run:ai's reader, and for the daemon's GPU.
