# E8c. A checkpoint that lacks a norm, zero points or its experts' biases is served
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model. The case of `--quantization` was found while checking the fix.

**How it showed:** An AWQ Qwen2 without `model.norm.weight` or one `qzeros`, and a BF16 gpt-oss without one `down_proj_bias`, gave other tokens
with 200. Under `--quantization`, a checkpoint without a whole matrix loaded.

**Cause:** The plug-in checked a list of kinds of parameter, and left the rest to vLLM. But vLLM checks nothing in a quantised model, and in others
nothing of a layer that could be quantised.

**Fix:** The list now names the exceptions: every parameter needs a tensor, unless the settings say that it is never read (`untouched.py`). For a
layer that is quantised as it loads, vLLM's own count of the values must be full.

Other ways, and why they were dropped:
- Marking every parameter. The loader of experts' input scales reads their first values, and would refuse a sound model.
- vLLM's `enable_weights_track`. By reading, it refuses sound GPTQ experts, which always have room for a bias, and still exempts unquantised ones.
- Going only by the names that the model returns, and by changed values. That refused a sound Laguna. vLLM 0.32 drops that model's
  `e_score_correction_bias` as it loads, with or without Chainload. So a tensor of the parameter's name counts too.

Small random models of 166 architectures were then tried. The plug-in refused none: 89 loaded, and 77 could not be made that small or failed in vLLM
itself. Each tensor of a layer was also left out in turn, from dense models and ones with experts, in AWQ, GPTQ, W4A16, W8A8, FP8 and MXFP4. Those
loads ended before any kernel ran. Only `g_idx`, `weight_shape` and a symmetric format's `qzeros` could be missing. The exceptions for formats that
need a GPU come from reading vLLM 0.32.
On vLLM 0.36, 95 of the architectures loaded, and none was refused either.

**Test:** `test_a_quantised_one_that_lacks_a_tensor_is_refused`, `test_one_that_lacks_a_tensor_that_vllm_exempts_is_refused` and
`test_one_that_is_quantised_as_it_loads_needs_every_tensor_too` in `python/tests/engines/test_gaps.py`.

**Cost:** A plain start reads about 64 values of each parameter. Not timed.
