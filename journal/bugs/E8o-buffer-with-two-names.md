# E8o. A whole Gemma 4 is refused when it takes its weights last
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** `prove` failed, and said that the checkpoint left `model.self_decoder.decoder_layers.0.layer_scalar` without values. Before the fix of
[E8h](E8h-missing-buffer.md), it passed.

**Cause:** That fix demanded a buffer under each of its names. Gemma 4's layers have two, and a load uses one.

**Fix:** `audit.py` takes any of a buffer's names, as the check of plain loads does. `prove` passes again.

**Test:** `test_a_load_into_a_warm_model_fills_a_buffer_under_any_of_its_names` in `python/tests/engines/test_gaps.py`.
