# E8h. A checkpoint that lacks a buffer is served
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** A Gemma 4 without one `layer_scalar` gave other tokens, with 200. Loads also passed without Apertus's `beta` and `eps`, and under
`--model-impl transformers` without five routers' `e_score_correction_bias`.

**Cause:** The checks looked only at parameters. vLLM also loads persistent buffers, and a missing one keeps its first values.

**Fix:** Every persistent buffer needs a tensor too, in plain loads and in warm ones. `untouched.py` lists those that are computed, from a search of all the
buffers of vLLM 0.32 and 0.36. No model is exempt any more for not naming what it has loaded.

Each tensor was then left out in turn from small models of 93 architectures, and of 78 under `--model-impl transformers`. No whole one was refused. Every gap that
changed the model was refused, or got its trap.

**Test:** The `buffer` case of `test_one_that_lacks_a_tensor_that_vllm_exempts_is_refused`, `test_a_load_into_a_warm_model_needs_its_buffers_too` and
`test_a_model_that_names_nothing_as_loaded_is_judged_too` in `python/tests/engines/test_gaps.py`.

**Cost:** A model with a computed buffer that is persistent, and not on the list, is refused.
