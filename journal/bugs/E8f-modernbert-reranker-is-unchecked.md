# E8f. A ModernBERT reranker that lacks its classifier or a norm is served
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** Whole, it scored a text 0.77. Without `classifier.weight` it gave 0.59, and without `model.final_norm.weight` 0.86, with 200.

**Cause:** This model does not name what it has loaded. So vLLM checks nothing, and the fix of [E8c](E8c-parameters-that-nobody-checks.md) exempted it.

**Fix:** Its parameters are judged by their values and by the checkpoint's names. vLLM renames them, and a norm may equal its first values, so
names are counted by their last two words. At first only classifiers were judged so. Since [E8h](E8h-missing-buffer.md), every model that names nothing is.

**Test:** The `classifier` cases of `test_a_pooling_model_that_lacks_what_vllm_does_not_list_is_refused` and
`test_a_whole_head_answers_as_without_the_plug_in` in `python/tests/engines/test_gaps.py`. They have run only on vLLM 0.32.
