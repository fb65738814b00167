"""Refuses a plain load of a version that lacks a tensor, on any engine.

vLLM checks the names of a model's parameters, but not those of its linear layers, experts and embeddings, and
would answer from whatever was in their memory. So we mark those before the load, and no mark may be left.
`audit.py` proves more, but costs time for each tensor, and may refuse a sound load on an untested engine.
"""

import re
from collections.abc import Iterator
from contextlib import nullcontext
from typing import Any

from .missing import refuse_unfilled
from .order import or_doubt
from .revision import revision_of
from .traits import unprovable

# Eight bytes, which are next to zero in every floating-point type.
MARK = 0x0001_0003_0002_0005
# Several for each tensor, even where a parameter holds two of each of 512 experts.
MARKS_PER_PARAMETER = 8192
# Other parameters, such as the scales of activations and the biases of experts, may have defaults.
ALWAYS_STORED = re.compile(r"bias|(w13_|w2_)?(q?weight(_packed|_scale_inv)?|scales)")


def check_plain_loads() -> None:
    from vllm.model_executor.model_loader import base_loader
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader

    build, load = base_loader.initialize_model, DefaultModelLoader.load_weights

    def initialize_model(vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        from .defaults import noting_defaults

        with noting_defaults() if revision_of(vllm_config.model_config.model) else nullcontext():
            return build(vllm_config, *args, **kwargs)

    def load_weights(loader: Any, model: Any, model_config: Any) -> None:
        is_judged = revision_of(model_config.model) and not or_doubt(lambda: _mark(model))
        load(loader, model, model_config)
        if is_judged:
            refuse_unfilled([name for name, words in _marked_words(model) if (words == MARK).any()])

    base_loader.initialize_model, DefaultModelLoader.load_weights = initialize_model, load_weights


def _mark(model: Any) -> str | None:
    """Or says why not: pooling models, drafts and the like may rightly leave layers empty."""
    from vllm.config import get_current_vllm_config

    if traits := unprovable(get_current_vllm_config()):
        return ", ".join(traits)
    for _, words in list(_marked_words(model)):
        words.fill_(MARK)
    return None


def _marked_words(model: Any) -> Iterator[tuple[str, Any]]:
    import torch

    for name, values in _always_stored(model):
        # Weights that are quantised as they load have no memory yet, or a type of their own.
        if type(values) is torch.Tensor and not values.is_meta and values.is_contiguous():
            raw = values.view(-1).view(torch.uint8)
            if len(raw) >= 8 and raw.storage_offset() % 8 == 0:
                words = raw[: len(raw) // 8 * 8].view(torch.int64)
                # An odd step, so that they fall in all columns.
                yield name, words[:: len(words) // MARKS_PER_PARAMETER | 1]


def _always_stored(layer: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts
    from vllm.model_executor.layers.linear import LinearBase
    from vllm.model_executor.layers.vocab_parallel_embedding import VocabParallelEmbedding

    from .defaults import has_defaults

    for name, it in layer.named_parameters(recurse=False):
        if not ALWAYS_STORED.fullmatch(name) or has_defaults(it):
            continue
        if isinstance(layer, VocabParallelEmbedding):
            if getattr(it, "output_dim", None) == 0 != getattr(it, "packed_dim", None):
                yield prefix + name, it.data[: layer.shard_indices.num_org_elements]
        elif isinstance(layer, LinearBase) or (isinstance(layer, RoutedExperts) and _is_unpadded(layer)):
            yield prefix + name, it.data
    # Such a layer uses another's keys and values, but may have room for its own.
    if not getattr(layer, "is_kv_shared_layer", False):
        for name, child in layer.named_children():
            yield from _always_stored(child, f"{prefix}{name}.")


def _is_unpadded(experts: Any) -> bool:
    sizes = vars(experts.moe_config)
    return all(
        sizes[it] == sizes[f"{it}_unpadded"] for it in ("hidden_dim", "intermediate_size_per_partition")
    )
