"""Finds the matrices that a plain load has filled only in part, or not at all.

Several tensors make up one parameter of a linear layer or of experts. Without one of them, vLLM would answer
from whatever was in that memory. So we mark those parameters before the load, and look for what is left.
"""

import re
from collections.abc import Iterator
from typing import Any

from .loading import is_padded
from .untouched import used_layers

# Eight bytes, which are next to zero in every floating-point type.
MARK = 0x0001_0003_0002_0005
# Several for each tensor, even where a parameter holds two of each of 512 experts.
MARKS_PER_PARAMETER = 8192
# Other parameters may be too small for a mark, or their loaders may read their first values.
ALWAYS_STORED = re.compile(r"bias|(w13_|w2_)?(q?weight(_packed|_scale_inv)?|scales)")
# These too, if they have a value for each channel or group.
STORED_BY_CHANNEL = "weight_scale", "weight_zero_point"


class Marks:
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

    for name, values in (it for prefix, layer in used_layers(model) for it in _always_stored(layer, prefix)):
        # Weights that are quantised as they load have no memory yet, or a type of their own.
        if type(values) is not torch.Tensor or values.is_meta:
            continue
        rows = values.view(-1) if values.is_contiguous() else values
        starts, items = (rows.storage_offset(), *rows.stride()[:-1]), 8 // rows.itemsize
        if rows.stride(-1) == 1 and rows.shape[-1] >= items and not any(it % items for it in starts):
            words = rows[..., : rows.shape[-1] // items * items].view(torch.int64)
            # An odd step, so that they fall in all columns.
            yield name, words[..., :: words.numel() // MARKS_PER_PARAMETER | 1]


def _always_stored(layer: Any, prefix: str) -> Iterator[tuple[str, Any]]:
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


def _first_rows(sizes: Any, name: str, values: Any) -> Any:
    """Of each matrix of each expert, without the padding. Each quantisation has that somewhere else."""
    if name == "w2_weight":
        return values[:, 0, : sizes.intermediate_size_per_partition_unpadded]
    return values[:, :: sizes.intermediate_size_per_partition, : sizes.hidden_dim_unpadded]
