# E6a. An adapter of a layer that vLLM never calls is accepted
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** On a DeepSeek V3, an adapter for `kv_b_proj` got 200 and the base model's answer.

**Cause:** vLLM wraps every linear layer for adapters, so the check counted this one. But latent attention computes with matrices that it made from
the layer's weight at the start.

**Fix:** `bypassed.py` names the layers whose weights a kernel reads directly, and an adapter for one gets 400. The list comes from a search of vLLM
0.32's models for such reads. On Qwen3.5, Falcon-H1, LFM2 and DeepSeek V3 it equals the wrapped layers that a traced run never called. The entries for
other models come from reading alone. Applying the adapter was not tried: it would take new attention kernels for each device.

**Test:** `test_an_adapter_of_a_layer_that_vllm_never_calls_is_refused` in `python/tests/engines/test_apart.py`.

**Cost:** An adapter for all linear layers of a model with latent attention now gets 400. Train it without `kv_b_proj`, or merge it.
