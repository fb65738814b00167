# E8s. Two heads that vLLM always names as loaded were not checked
Status: fixed

**Found by.** A separate test of the fix of [E8r](E8r-colbert-lacks-its-projection.md), by a model.

**How it showed.** A quantised ColBERT had a size for its projection, but no tensor, and ranked by a random matrix. An untied `BertForMaskedLM` with no decoder answered from its embedding.

**Cause.** Both models name that tensor as loaded, whatever the checkpoint has, and the name counted as proof.

**Fix.** A projection's name is no sign, so its values must change. An untied decoder must be in the checkpoint.

**What it says of the class.** Each test of pooling models has found another such loader. They are mended one by one, so others probably remain among those that nobody has run.

**Test.** `test_a_head_that_vllm_always_names_as_loaded_is_needed`.
