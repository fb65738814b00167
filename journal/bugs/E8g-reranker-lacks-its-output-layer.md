# E8g. A reranker that lacks its output layer is served
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** An untied Qwen3 reranker without `lm_head.weight` gave a score of exactly 0.5, with 200.

**Cause:** Under `classifier_from_token`, vLLM makes an output layer during the load, copies its rows into the classifier, and deletes it.
The classifier then looks loaded.

**Fix:** `heads.py` demands an output layer of such a checkpoint, unless it is tied to the embedding.

**Test:** The `reranker` cases of `test_a_pooling_model_that_lacks_what_vllm_does_not_list_is_refused` and
`test_a_whole_head_answers_as_without_the_plug_in` in `python/tests/engines/test_gaps.py`. They have run only on vLLM 0.32.
