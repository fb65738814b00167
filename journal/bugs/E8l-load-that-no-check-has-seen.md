# E8l. A load by an unknown loader passes in silence
Status: fixed

**Found by:** A separate reading of the vLLM plug-in, by a model.

**How it showed:** With a loader that another plug-in had registered, a Llama without one `k_proj` became healthy.

**Cause:** The check was hooked into the loaders that we knew. Nothing noticed that it had not run.

**Fix:** A check marks the model that it has seen. A worker, or a daemon of `vllm preload`, refuses a model of ours without that mark (`unseen.py`),
unless `CHAINLOAD_ALLOW_UNCHECKED=1` is set. That covers `tensorizer`, `modelexpress` and `model_share`, none of which was run. These of vLLM's own
loaders need no mark, but another plug-in's under the same name does:
- `sharded_state` and `runai_streamer_sharded`, which by reading check their own keys.
- `ipc_cache`, whose daemon has checked.
- `dummy`, which asks for no checkpoint, and gets a warning. A daemon refuses it, since its engines did not ask for that.

**Test:** `test_a_load_that_no_check_has_seen_is_refused` and `test_a_preload_that_no_check_has_seen_is_refused` in
`python/tests/engines/test_gaps.py`, on vLLM 0.32.

**Cost:** A whole checkpoint needed the variable too with such a loader. So since 0.4.0 a plain start, which is vLLM's own, only warns. The refusal stays under `--follow`, `--adapters` and `--split`.
