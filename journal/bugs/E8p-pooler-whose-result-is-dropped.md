# E8p. The plug-in ends an embedder that lacks only an unused pooler
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** An XLM-RoBERTa that was saved without its pooler died at its first request, under `--model-impl transformers --runner pooling`. Plain vLLM and 55530738 answered rightly.

**Cause.** The fix of [E8](E8-guards-pass-in-silence.md) bred it. It takes a call of a layer for a use. Transformers always calls the pooler, and vLLM drops the result.

**Fix.** That layer is exempt in the backend's embedders. Its classifiers are still checked.

**Test.** `test_an_encoder_needs_no_pooler_whose_result_is_dropped`.
