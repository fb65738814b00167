# E8e. An embedder that lacks its last layer is served
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** A Sentence Transformer without `2_Dense/model.safetensors`, or without that layer's bias, gave other embeddings with 200.

**Cause:** vLLM reads such a layer as it builds the model, and does not list it among the parameters. It skips one that it cannot load,
and leaves a missing bias random.

**Fix:** `heads.py` reads `modules.json`, and demands each `Dense` layer's settings, weight and bias.

**Test:** The `embedder` cases of `test_a_pooling_model_that_lacks_what_vllm_does_not_list_is_refused` and
`test_a_whole_head_answers_as_without_the_plug_in` in `python/tests/engines/test_gaps.py`. They have run only on vLLM 0.32.
