# E8n. An attention layer that shares another's keys is not checked
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** A Gemma 4 with `num_kv_shared_layers`, without such a layer's `o_proj`, answered with 200. Its first log-probability was -2.532, not -2.901.
Loads also passed without `q_proj`, and so did Gemma 3n's.

**Cause:** Such a layer may have room for keys and values that it never uses, and the checks skipped all of it.

**Fix:** `untouched.py` skips only its parts for keys and values.

Each kind of tensor was then left out in turn from both models, also under `--model-impl transformers`. Every gap was refused, and no whole model. That was on vLLM 0.32; 0.36 was not run.

**Test:** The case `layer that shares keys` and `test_a_layer_that_shares_keys_and_values_needs_all_else` in `python/tests/engines/test_gaps.py`.
