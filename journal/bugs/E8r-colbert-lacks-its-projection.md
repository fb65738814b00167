# E8r. A ColBERT that lacks its projection is served
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** An `HF_ColBERT` had no `linear.weight`, and no size for it in its settings. `/rerank` gave 200, and another order than the whole checkpoint does.

**Cause.** vLLM makes that layer only when it meets the tensor, so there was no parameter to check.

**Fix.** A pooling model whose projection is still unmade after the load is refused, unless a `Dense` folder has given it one. That covers ColPali and ColQwen3 too, which were only read.
At first it also refused Nemotron's ColEmbed, which shares ColQwen3's class and has no projection. A separate test of the fix found that, and it is now exempt.
The first test read that `GateLinear` skips our trap on NVIDIA's GPUs. An empty one now fails the start. That has not run on a GPU.

**Test.** `test_a_pooling_model_that_lacks_what_vllm_does_not_list_is_refused` and `test_an_empty_router_that_no_trap_would_see_fails_the_start`.
