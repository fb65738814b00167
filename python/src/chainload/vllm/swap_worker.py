"""A live swap's steps inside each of vLLM's workers. `live_swap.py` calls them by name.

A worker computes nothing from the start of `chainload_load` until `chainload_resume`. So whatever fails or
dies in between, on any rank or in the caller, no answer comes from a mix of two versions.
"""

import os
import platform
from typing import Any, NoReturn

from .cache_key import may_freeze_weights


def teach_workers() -> None:
    """vLLM takes only one `worker_extension_cls`, which we leave to the user."""
    from vllm.v1.worker.worker_base import WorkerBase

    for step in chainload_traits, chainload_load, chainload_resume:
        setattr(WorkerBase, step.__name__, step)


def chainload_traits(worker: Any, weights_path: str) -> list[str]:
    """All that decides whether a reload is right, in the words of a refusal. It changes nothing."""
    import vllm
    from vllm.platforms import current_platform

    config, model = worker.vllm_config, worker.get_model()
    settings, parallel, offload = config.model_config, config.parallel_config, config.offload_config
    load_format = config.load_config.load_format
    traits = {
        f"vLLM {'.'.join(vllm.__version__.split('.')[:2])}": True,
        f"the device {config.device_config.device_type} on {platform.machine()}": True,
        f"the architecture {type(model).__name__}": True,
        f"weights in {settings.dtype}": True,
        f"the quantisation {settings.quantization}": settings.quantization,
        f"a KV cache in {config.cache_config.cache_dtype}": config.cache_config.cache_dtype != "auto",
        f"the runner {settings.runner_type}": settings.runner_type != "generate",
        f"the load format {load_format}": load_format not in ("auto", "safetensors"),
        f"an engine that was loaded from {settings.model}": not _holds(worker, weights_path),
        "zentorch": current_platform.is_zen_cpu(),
        "compiling": not settings.enforce_eager,
        "weights that are frozen into compiled code": may_freeze_weights(config),
        "a tied output layer": getattr(settings.hf_text_config, "tie_word_embeddings", False),
        # vLLM ties it or not by the first version's values.
        "a tied output layer that is stored too": settings.word_embeddings_untied_by_checkpoint,
        "tensor parallelism": parallel.tensor_parallel_size > 1,
        "pipeline parallelism": parallel.pipeline_parallel_size > 1,
        "data parallelism": parallel.data_parallel_size > 1 or parallel.data_parallel_index > 0,
        "expert parallelism": parallel.enable_expert_parallel or parallel.enable_eplb,
        "offloaded weights": offload.uva.cpu_offload_gb or offload.prefetch.offload_group_size,
        "adapters": config.lora_config,
        "speculative decoding": config.speculative_config,
        "a KV connector": config.kv_transfer_config,
    }
    if not settings.quantization:
        traits |= {f"the kernel {type(kernel).__name__}": True for _, kernel in _experts(model)}
        traits["experts that are padded for their kernel"] = any(
            layer.w13_weight.shape[1] != 2 * kernel.moe_config.intermediate_size_per_partition
            for layer, kernel in _experts(model)
        )
    return [trait for trait, applies in traits.items() if applies]


def chainload_load(worker: Any, weights_path: str) -> None:
    def refuse(*_: object, **__: object) -> NoReturn:
        raise RuntimeError(f"Chainload's swap to {weights_path} has not finished; restart the engine")

    worker.execute_model = refuse
    worker.reload_weights(weights_path=weights_path)
    _pack_again(worker)
    worker.chainload_loaded = weights_path


def chainload_resume(worker: Any, weights_path: str) -> None:
    if vars(worker).pop("chainload_loaded", None) != weights_path:
        raise RuntimeError(f"this worker has not loaded {weights_path}")
    del worker.execute_model


def _holds(worker: Any, weights_path: str) -> bool:
    loaded: str = worker.vllm_config.model_config.model
    return os.path.realpath(loaded) == os.path.realpath(weights_path)


def _pack_again(worker: Any) -> None:
    """Two steps of a start on a CPU that vLLM's reload leaves out. It then answers wrongly, with no error."""
    from vllm.config import set_current_vllm_config
    from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead

    model = worker.get_model()
    with set_current_vllm_config(worker.vllm_config):
        # A tied output layer still multiplies by a packed copy of the old weights.
        for layer in model.modules():
            if isinstance(layer, ParallelLMHead):
                layer.quant_method.process_weights_after_loading(layer)
        # Experts are left in the checkpoint's layout, which their kernel takes for its own.
        for layer, kernel in _experts(model):
            kernel.process_weights_after_loading(layer)


def _experts(model: Any) -> list[tuple[Any, Any]]:
    from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts

    layers = (it for it in model.modules() if isinstance(it, RoutedExperts))
    return [(it, it.quant_method.moe_kernel.fused_experts) for it in layers]
