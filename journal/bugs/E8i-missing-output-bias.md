# E8i. A checkpoint that lacks its output layer's bias is served
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** A Phi without `lm_head.bias` gave other tokens, and a Qwen3 token classifier without `score.bias` the other label, with 200.

**Cause:** vLLM has one output layer for all models of its Transformers backend, and one classifier for all that it converts. It gives them a bias only when
it meets one in the checkpoint, so there was no parameter to check.

**Fix:** If such a layer ends up with no bias, `heads.py` has Transformers build the architecture, with no memory, and demands the bias if that has one.

**Test:** The cases `bias of the output layer` and `tagger` in `python/tests/engines/test_gaps.py`. The trial of [E8h](E8h-missing-buffer.md) covered this too.

**Cost:** Those starts build the model's outline once more. Not timed.
