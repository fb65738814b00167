"""All about an engine that decides whether loading weights into it, once it is warm, gives right answers.

vLLM's reload fails in silence, and in another way for each kind of layer and device.
"""

import platform
from typing import Any

from .cache_key import may_freeze_weights
from .loading import expert_layers, is_padded

# `tests/engines/cases.py` has an engine with each of these, which the tests compare with a plain start.
# Weights last brought a compiled engine's first token from 78 s after the last byte to 0.3. It is off for any
# other trait, since W8A8 then gave NaN. `prove.py` turns it on for one engine. See journal/weights-last.md.
PROVEN = frozenset(
    {
        "vLLM 0.32",
        "the device cpu on x86_64",
        "the architecture LlamaForCausalLM",
        "the architecture Qwen2ForCausalLM",
        "the architecture Qwen3ForCausalLM",
        "the architecture Qwen3MoeForCausalLM",
        "the kernel CPUUnquantizedExperts",
        "weights in torch.bfloat16",
        "weights in torch.float16",
        "weights in torch.float32",
        "a tied output layer",
        "compiling",
        "tensor parallelism",
    }
)
EXPERT_ALIGNMENT = 32


def traits_of(config: Any, model: Any) -> list[str]:
    """In the words of a refusal. They are the same before the model has its weights, and after."""
    import vllm
    from vllm.platforms import current_platform

    settings, parallel, offload = config.model_config, config.parallel_config, config.offload_config
    traits = {
        f"vLLM {'.'.join(vllm.__version__.split('.')[:2])}": True,
        f"the device {config.device_config.device_type} on {platform.machine()}": True,
        f"the architecture {type(model).__name__}": True,
        f"weights in {settings.dtype}": True,
        f"the quantisation {settings.quantization}": settings.quantization,
        "zentorch": current_platform.is_zen_cpu(),
        "compiling": not settings.enforce_eager,
        "a tied output layer": getattr(settings.hf_text_config, "tie_word_embeddings", False),
        "tensor parallelism": parallel.tensor_parallel_size > 1,
        "pipeline parallelism": parallel.pipeline_parallel_size > 1,
        "data parallelism": parallel.data_parallel_size > 1 or parallel.data_parallel_index > 0,
        "expert parallelism": parallel.enable_expert_parallel,
        "offloaded weights": offload.uva.cpu_offload_gb or offload.prefetch.offload_group_size,
        "adapters": config.lora_config,
        "sleep mode": settings.enable_sleep_mode,
        "a KV connector": config.kv_transfer_config,
    }
    if not settings.quantization:
        for layer in expert_layers(model):
            kernel, size = layer.quant_method.experts_cls, layer.moe_config.intermediate_size_per_partition
            traits[f"the kernel {kernel.__name__}"] = True
            if size % EXPERT_ALIGNMENT or is_padded(layer):
                traits["experts that are padded for their kernel"] = True
    return [trait for trait, applies in traits.items() if applies] + unprovable(config)


def unprovable(config: Any) -> list[str]:
    """The traits with which equal answers to a few prompts say nothing of other prompts or versions."""
    settings, load_format = config.model_config, config.load_config.load_format
    media = settings.multimodal_config
    traits = {
        f"the runner {settings.runner_type}": settings.runner_type != "generate",
        "inputs other than text": media and not media.language_model_only,
        # A broken draft model changes no answer.
        "speculative decoding": config.speculative_config,
        "weights that are frozen into compiled code": may_freeze_weights(config),
        # A warm-up may capture its scales, which a proof cannot show if its version has the defaults.
        f"a KV cache in {config.cache_config.cache_dtype}": config.cache_config.cache_dtype != "auto",
        # vLLM ties it or not by the first values that it sees.
        "a tied output layer that is stored too": settings.word_embeddings_untied_by_checkpoint,
        # With these two, ranks may wait for each other while they load.
        f"the load format {load_format}": load_format not in ("auto", "safetensors"),
        "expert rebalancing": config.parallel_config.enable_eplb,
    }
    return [trait for trait, applies in traits.items() if applies]
