# E8j. An embedder that lacks its task's adapter is served
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model. MiMo was found by a search of vLLM's models for other files that they read.

**How it showed:** A Jina v5 without `adapters/retrieval/adapter_model.safetensors`, or without one tensor of it, gave other embeddings with 200.

**Cause:** The model reads that file by itself, only warns if it is missing, and skips half of a pair. By reading, MiMo's audio tokenizer may lack any tensor.

**Fix:** `side_files.py` demands each file that a model asks for as it loads, and both halves of each pair there. A layer that is filled from a state dict while
the model is built must get all its tensors. No MiMo was run. An adapter without both halves of a pair is a sound adapter of fewer layers.

**Test:** The `with_a_task` cases and `test_a_layer_that_is_filled_as_it_is_built_needs_every_tensor` in `python/tests/engines/test_gaps.py`.
