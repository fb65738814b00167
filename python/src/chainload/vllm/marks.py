"""Finds what a plain load has left without values, on any engine. `gaps.py` says what follows from that.

vLLM checks the names of a model's parameters, but not those of its linear layers, experts and embeddings, and
would answer from whatever was in their memory. So we mark those before the load, and look for what is left.
`audit.py` proves more, but costs time for each tensor, and may refuse a sound load on an untested engine.
"""

import re
from collections.abc import Iterator
from contextlib import nullcontext
from typing import Any

from .gaps import refuse_gaps
from .hooks import cannot_check
from .loading import is_padded
from .order import or_doubt
from .revision import revision_of

# Eight bytes, which are next to zero in every floating-point type.
MARK = 0x0001_0003_0002_0005
# Several for each tensor, even where a parameter holds two of each of 512 experts.
MARKS_PER_PARAMETER = 8192
# Other parameters, such as the scales of activations and the biases of experts, may have defaults.
ALWAYS_STORED = re.compile(r"bias|(w13_|w2_)?(q?weight(_packed|_scale_inv)?|scales)")
# These too, if they have a value for each channel or group.
STORED_BY_CHANNEL = "weight_scale", "weight_zero_point"


def check_plain_loads() -> None:
    from vllm.model_executor.model_loader import base_loader
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader

    build, load = base_loader.initialize_model, DefaultModelLoader.load_weights

    def initialize_model(vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        from .defaults import noting_defaults

        with noting_defaults() if revision_of(vllm_config.model_config.model) else nullcontext():
            return build(vllm_config, *args, **kwargs)

    def load_weights(loader: Any, model: Any, model_config: Any) -> None:
        marks = _Marks(model)
        # A draft gets layers from its main model later on, and one that is broken changes no answer.
        is_judged = revision_of(model_config.model) and model_config.runner_type != "draft"
        if is_judged and (doubt := or_doubt(marks.put)):
            cannot_check(f"{doubt}, so a checkpoint that lacks a tensor may be served")
            is_judged = False
        load(loader, model, model_config)
        if is_judged:
            refuse_gaps(model, model_config, marks.take_back())

    base_loader.initialize_model, DefaultModelLoader.load_weights = initialize_model, load_weights


class _Marks:
    def __init__(self, model: Any) -> None:
        self._model = model
        self._covered: dict[str, Any] = {}

    def put(self) -> None:
        places = dict(_marked_words(self._model))
        self._covered = {name: words.to("cpu", copy=True) for name, words in places.items()}
        for words in places.values():
            words.fill_(MARK)

    def take_back(self) -> dict[str, bool]:
        """Whether each parameter has been filled. The model is then as it would be without us."""
        places = {name: (words, words == MARK) for name, words in _marked_words(self._model)}
        is_filled = {name: not left.any() for name, (_, left) in places.items()}
        for name, (words, left) in places.items():
            if not is_filled[name] and (old := self._covered.get(name, words)).shape == words.shape:
                words[left] = old.to(words.device)[left]
        return is_filled


def _marked_words(model: Any) -> Iterator[tuple[str, Any]]:
    import torch

    for name, values in _always_stored(model):
        # Weights that are quantised as they load have no memory yet, or a type of their own.
        if type(values) is not torch.Tensor or values.is_meta:
            continue
        rows = values.view(-1) if values.is_contiguous() else values
        starts, items = (rows.storage_offset(), *rows.stride()[:-1]), 8 // rows.itemsize
        if rows.stride(-1) == 1 and rows.shape[-1] >= items and not any(it % items for it in starts):
            words = rows[..., : rows.shape[-1] // items * items].view(torch.int64)
            # An odd step, so that they fall in all columns.
            yield name, words[..., :: words.numel() // MARKS_PER_PARAMETER | 1]


def _always_stored(layer: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts
    from vllm.model_executor.layers.linear import LinearBase
    from vllm.model_executor.layers.vocab_parallel_embedding import VocabParallelEmbedding

    from .defaults import has_defaults

    for name, it in layer.named_parameters(recurse=False):
        # A scale's first value only stands in for the checkpoint's.
        is_scale = name in STORED_BY_CHANNEL and hasattr(it, "output_dim")
        if not is_scale and (not ALWAYS_STORED.fullmatch(name) or has_defaults(it)):
            continue
        if isinstance(layer, VocabParallelEmbedding):
            if getattr(it, "output_dim", None) == 0 != getattr(it, "packed_dim", None):
                yield prefix + name, it.data[: layer.shard_indices.num_org_elements]
        elif isinstance(layer, LinearBase) or (isinstance(layer, RoutedExperts) and not is_padded(layer)):
            yield prefix + name, it.data
        elif isinstance(layer, RoutedExperts) and hasattr(layer.quant_method, "unquantized_backend"):
            yield prefix + name, _first_rows(layer.moe_config, name, it.data)
    # Such a layer uses another's keys and values, but may have room for its own.
    if not getattr(layer, "is_kv_shared_layer", False):
        for name, child in layer.named_children():
            yield from _always_stored(child, f"{prefix}{name}.")


def _first_rows(sizes: Any, name: str, values: Any) -> Any:
    """Of each matrix of each expert, without the padding. Each quantisation has that somewhere else."""
    if name == "w2_weight":
        return values[:, 0, : sizes.intermediate_size_per_partition_unpadded]
    return values[:, :: sizes.intermediate_size_per_partition, : sizes.hidden_dim_unpadded]
