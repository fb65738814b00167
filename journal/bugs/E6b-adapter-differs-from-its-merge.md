# E6b. An adapter acts otherwise than its merge
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model. Llama 4 was found by reading vLLM's loaders.

**How it showed:** All with 200. On a Gemma 4 with `attention_k_eq_v`, an adapter of `k_proj` gave log-probabilities up to 0.2 from those of the merged
weights. Under `--model-impl transformers`, an adapter of Gemma's embedding moved them by 0.06, where it should by 0.7.

**Cause:** The check went by names and sizes. But an adapter adds to a matrix of the checkpoint, and vLLM adds it to a part of a layer. Gemma 4 loads
one matrix into two parts, and Llama 4 reorders the rows of two. That backend's embedding scales its rows before the adapter's are added.

**Fix:** With `--enable-lora`, `origins.py` follows each matrix through the load. `adapter_merge.py` takes an adapter only for a layer that was seen to
be filled, and not if its matrix got other values or another order. A matrix that fills two parts gives its adapter to both. An embedding must be a plain
lookup. Neither file's code names an architecture. Experts are left to vLLM, which has code for each layout of their adapters, and runs none on a CPU.

Comparing a layer's output with the checkpoint's matrix was considered, and not built: it needs each quantisation's format, and files that `--split` lacks.

An adapter of each kind of layer was then compared with Transformers on the merged weights. Of 101 small architectures, 42 ran with adapters, and 40
under `--model-impl transformers`. 309 and 293 adapters agreed. The fix changed seven verdicts, all wrong before: Gemma 4's keys now agree, and six scaled
embeddings are refused. DeepSeek, GPT-BigCode and LFM2 differed from Transformers with no adapter, so they were compared with vLLM on the merged weights. They
agreed, but for LFM2's tied embedding and output layer, of which a merge cannot change only one. In loads of 93 architectures, only Llama 4 and BLOOM changed a matrix, and on vLLM 0.36 GTE too.

**Test:** `test_an_adapter_acts_as_its_merge_or_is_refused` and `test_a_quantised_model_takes_an_adapter_of_every_layer` in `python/tests/engines/test_apart.py`.

**Cost:** With `--enable-lora`, each operation of a load passes through Python. Not timed. Under a loader that skips the model's own loading code, adapters need
`CHAINLOAD_ALLOW_UNCHECKED=1`.
