"""Keeps what one request or version has left in the KV cache's memory from reaching another.

Attention multiplies the unused part of a block by zero. So a NaN or an infinity there spoils the answer, and
that request then leaves more of them behind.
"""

from typing import Any

from .delta_rule import take_one_prompt_at_a_time


def zero_all_blocks(worker: Any) -> None:
    import torch
    from torch.utils._pytree import tree_leaves

    with torch.inference_mode():
        for cache in tree_leaves(worker.model_runner.kv_caches):
            cache.zero_()


def zero_blocks_that_change_hands() -> None:
    """vLLM does so by itself only for caches of mixed kinds."""
    from vllm.v1.kv_cache_interface import KVCacheConfig
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    allocate = WorkerWrapperBase.initialize_from_config

    def allocate_and_mend(wrapper: Any, *args: Any, **kwargs: Any) -> Any:
        result = allocate(wrapper, *args, **kwargs)
        _zero_sliding_windows_too(wrapper.worker)
        if wrapper.worker.vllm_config.device_config.device_type == "cpu":
            take_one_prompt_at_a_time()
        return result

    if not hasattr(KVCacheConfig, "needs_kv_cache_zeroing"):
        raise AttributeError("this vLLM cannot be told to zero the blocks of its KV cache")
    KVCacheConfig.needs_kv_cache_zeroing = property(lambda _: True, lambda *_: None)
    WorkerWrapperBase.initialize_from_config = allocate_and_mend


def _zero_sliding_windows_too(worker: Any) -> None:
    """On a CPU, vLLM's first model runner zeroes only the blocks of full attention."""
    from vllm.v1.kv_cache_interface import AttentionSpec

    runner, layers = worker.model_runner, worker.vllm_config.compilation_config.static_forward_context
    if worker.vllm_config.device_config.device_type != "cpu" or not hasattr(runner, "_zero_block_ids"):
        return
    groups = [
        it for it in runner.kv_cache_config.kv_cache_groups if isinstance(it.kv_cache_spec, AttentionSpec)
    ]
    caches = [layers[name].kv_cache for group in groups for name in group.layer_names]

    def zero(blocks: list[int]) -> None:
        # An encoder's layers have no cache.
        for cache in filter(len, caches):
            for block in blocks:
                cache[block].zero_()

    runner._zero_block_ids = zero
