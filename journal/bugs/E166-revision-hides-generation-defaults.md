# E166. Our `revision` could hide a model's generation defaults from vLLM
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. That came from reading, and was not seen on a real engine. With `--hf-config-path`, if the hub refused to resolve that repository, vLLM would look there for our revision, find nothing and say nothing.

**Cause.** vLLM falls back on the model's revision for that repository.

**Fix.** The plug-in gives that repository the revision that it would have had.

**Test.** `python/tests/test_vllm_hooks.py`, `test_a_config_from_the_hub_is_not_looked_for_at_our_revision`.

**Cost.** None.
