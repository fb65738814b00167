# E4a. On a hybrid model, an adapter that overflows spoils other clients' answers
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** On a Qwen3.5, 17 of 120 answers of the base model were garbage beside such an adapter. None was when requests came one at a time.

**Cause:** vLLM's chunked delta rule for a CPU carries NaN from a prompt to later ones in the same call. Called by itself, it did so from a prompt of
40 or 100 tokens, and not from one of 3, 9 or 64. That points to a scratch buffer whose unused rows are multiplied by zero; the kernel's source was
not read. The convolution and the gating were suspected too, and carried nothing.

**Fix:** Under `--adapters` and `--follow`, that kernel is called for each prompt by itself (`delta_rule.py`). A trace of every layer's output then
found no NaN in another request's rows on Qwen3.5, Falcon-H1, LFM2 or DeepSeek V3. Kernels for GPUs were not tried.
The first version patched `vllm._custom_ops`, which has lost that kernel by 0.36, and so would have ended every such start there.

**Test:** `test_no_adapter_reaches_another_prompt_through_linear_attention` in `python/tests/engines/test_apart.py`.

**Cost:** On a CPU, a call for each prompt and a copy of the output, in each such layer. Not timed.
