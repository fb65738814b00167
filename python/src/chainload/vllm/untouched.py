"""Finds the parts of a model's state for which a checkpoint has nothing at all.

vLLM looks for few of them. Here every parameter and persistent buffer needs a tensor, unless it is known to
be made from the settings, or never read. Any of three signs shows that it has one: the model names it as
loaded, its values change, or the checkpoint has its name. No one sign always shows, since models forget or
change names, and a tensor may equal the first values.
"""

import re
from collections import Counter
from collections.abc import Iterator
from typing import Any

SAMPLES_PER_PARAMETER = 64
MADE_FROM_SETTINGS = re.compile(r"weight_shape|g_idx\w*|input_scale_ub")
# The persistent buffers that no checkpoint need hold. The scales are a KV cache's.
COMPUTED_BUFFERS = re.compile(
    r"_\w+|[kv]_scale|position_ids|\w*inv_freq|pos_enc|summary_idxs|num_batches_tracked|zero_bias"
    r"|layer_multipliers|ngram_heads_\w+"
)
# These layers fill theirs as they are built.
COMPUTED_LAYERS = {"FusedMMInputNorm", "EuclideanCodebook"}
# What each format calls the setting under which it reads no zero points.
SYMMETRIC = {"is_sym": True, "sym": True, "zero_point": False, "has_zp": False}


class Untouched:
    """It writes nothing, since some loaders read a parameter's first values."""

    def __init__(self, model: Any) -> None:
        self._model = model
        self._before: dict[str, list[int]] = {}

    def note(self) -> None:
        self._before = {name: _sample(it) for name, it in _needed(self._model)}

    def is_filled(self, loaded_names: set[str] | None, stored_names: set[str]) -> dict[str, bool]:
        if loaded_names is None:
            loaded_names = _with_namesakes(list(self._before), stored_names)
        now = dict(self._model.named_parameters(remove_duplicate=False))
        now |= dict(self._model.named_buffers(remove_duplicate=False))
        named = {
            id(it)
            for name, it in now.items()
            if name in loaded_names or name.replace(".routed_experts.", ".") in stored_names
        }
        return {
            name: name not in now or id(now[name]) in named or _sample(now[name]) != before
            for name, before in self._before.items()
        }


def _with_namesakes(names: list[str], stored_names: set[str]) -> set[str]:
    """Those whose last two words end as many names in the checkpoint as in the model."""

    def ending(name: str) -> tuple[str, ...]:
        return tuple(name.split(".")[-2:])

    scarce = Counter(map(ending, names)) - Counter(map(ending, stored_names))
    return {it for it in names if ending(it) not in scarce}


def used_layers(layer: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    yield prefix, layer
    for name, child in layer.named_children():
        # Such a layer uses another's keys and values, but may have room for its own.
        if not (getattr(layer, "is_kv_shared_layer", False) and name.startswith(("k_", "v_"))):
            yield from used_layers(child, f"{prefix}{name}.")


def stored_buffers(model: Any) -> Iterator[tuple[str, Any]]:
    """vLLM loads these like parameters, but one that the checkpoint lacks keeps its first values."""
    for prefix, layer in used_layers(model):
        for name, it in layer.named_buffers(recurse=False):
            is_computed = COMPUTED_BUFFERS.fullmatch(name) or type(layer).__name__ in COMPUTED_LAYERS
            if name not in layer._non_persistent_buffers_set and not is_computed and _is_plain(it):
                yield prefix + name, it


def _needed(model: Any) -> Iterator[tuple[str, Any]]:
    yield from stored_buffers(model)
    for prefix, layer in used_layers(model):
        for name, it in layer.named_parameters(recurse=False):
            if _is_plain(it) and not _is_optional(layer, name, it):
                yield prefix + name, it


def _is_optional(layer: Any, name: str, parameter: Any) -> bool:
    from vllm.model_executor.layers.quantization.kv_cache import BaseKVCacheMethod

    from .defaults import has_defaults

    if not (method := getattr(layer, "quant_method", None)):
        return False
    holders = [method, getattr(layer, "scheme", None)]
    holders += (getattr(method, it, None) for it in ("quant_config", "spec"))

    def is_set(setting: str, value: bool | None = True) -> bool:
        return any(getattr(it, setting, ...) is value for it in holders)

    kind = re.sub("^w(13|2)_", "", name)
    if isinstance(method, BaseKVCacheMethod) or is_set("uses_meta_device"):
        return "scale" in kind or "zero_point" in kind or has_defaults(parameter)
    if name in ("w13_bias", "w2_bias"):
        return not layer.moe_config.has_bias
    if kind == "qzeros":
        return any(is_set(*it) for it in SYMMETRIC.items())
    if kind.endswith("zero_point"):  # Quark has room for these in symmetric formats too.
        return not (is_set("symmetric", False) if "weight" in kind else is_set("input_symmetric", False))
    # ModelOpt has room for these where it quantises only the weights.
    if kind.startswith("input_") and (is_set("use_a16") or is_set("activation", None)):
        return True
    return bool(MADE_FROM_SETTINGS.fullmatch(kind)) or ("scale" not in kind and has_defaults(parameter))


def _is_plain(parameter: Any) -> bool:
    """Weights that are quantised as they load have no memory yet, or a type of their own."""
    import torch

    return parameter.numel() > 0 and not parameter.is_meta and type(parameter.data) is torch.Tensor


def _sample(parameter: Any) -> list[int]:
    import torch

    if not _is_plain(parameter):
        return []
    values = parameter.data.reshape(-1)[:: parameter.numel() // SAMPLES_PER_PARAMETER | 1]
    return list(values.clone(memory_format=torch.contiguous_format).view(torch.uint8).tolist())
