# E8d. A multimodal or pooling model answers from a layer that got no values
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A Qwen3.5 without one `conv1d.weight` answered token 0 over and over, with 200. The log said that the engine would end if it used
that layer.

**Cause:** In such models a gap only set a trap in the layer's call. vLLM never calls this layer: a kernel reads its weight.

**Fix:** Any gap in the language model of a model that generates fails the start. Elsewhere a gap is borne only if the trap would fire, which leaves
out the layers of [E6a](E6a-adapter-of-a-layer-that-is-never-called.md).

**Test:** The two convolutions of `test_one_that_lacks_a_tensor_that_vllm_exempts_is_refused` in `python/tests/engines/test_gaps.py`.

**Cost:** None known.
