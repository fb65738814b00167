"""Whether vLLM would apply all of an adapter, as it was trained.

vLLM skips the layers that take no adapter or that it never calls, pads or cuts those of another size,
and takes any values.
"""

from collections.abc import Iterator
from itertools import cycle
from typing import Any, NamedTuple
from unittest.mock import patch

from .._errors import Error
from .adapter_merge import doubt_of_merge
from .bypassed import is_bypassed

# An adapter's copy of an embedding may have been rounded to BF16 or FP16.
ROUNDING = {"rtol": 2**-7, "atol": 1e-7}


class Misfit(Error):
    """The adapter cannot be used with this model."""


class _Place(NamedTuple):
    inputs: int
    outputs: set[int]
    experts: int = 1
    """How many share the two matrices."""


def check_fit(loader: Any, request: Any) -> dict[str, bool]:
    """Whether this worker takes each layer. Raises if one of those is unsound. It changes nothing."""
    manager, kind = loader._adapter_manager, loader._lora_model_cls
    with patch.object(kind, "from_lora_tensors", wraps=kind.from_lora_tensors) as build:
        adapter = loader._load_adapter(request)
    if not adapter.loras or adapter.modules_to_save:
        raise Misfit("it must hold low-rank layers, and no others")
    for name, tensor in build.call_args.kwargs["tensors"].items():
        if name.endswith(".base_layer.weight"):
            _check_embedding(manager.model, name.split(".")[-3], tensor)
    words = dict(_last_words(**build.call_args.kwargs))
    build.reset_mock()
    places = dict(_places(manager))
    for name in adapter.loras.keys() & places.keys():
        _check_layer(name, adapter.loras[name], places[name])
        if doubt := doubt_of_merge(manager, name, words[name]):
            raise Misfit(doubt)
    idle = tuple(f"{name}." for name, it in manager.model.named_modules() if _never_runs(it))
    return {name: name in places or name.startswith(idle) for name in adapter.loras}


def _last_words(tensors: dict[str, Any], weights_mapper: Any, **_: object) -> Iterator[tuple[str, str]]:
    """vLLM's name for each layer, and the last word of the adapter's."""
    from vllm.lora.utils import parse_fine_tuned_lora_name

    for name in tensors:
        if layer := name.rpartition(".lora_")[0]:
            yield parse_fine_tuned_lora_name(name, weights_mapper)[0], layer.rpartition(".")[2]


def _check_layer(name: str, weights: Any, place: _Place) -> None:
    a, b = weights.lora_a, weights.lora_b
    if a is None or b is None:
        raise Misfit(f"{name} has only one of its two matrices")
    has_its_rank = a.shape[-2] == b.shape[-1] == weights.rank * place.experts
    if not has_its_rank or a.shape[-1] != place.inputs or b.shape[-2] not in place.outputs:
        raise Misfit(f"{name} has other sizes than the layer, or another rank than its settings say")
    if not (a.isfinite().all() and (b * weights.scaling).isfinite().all()):
        raise Misfit(f"{name} has values that are not finite in {a.dtype}")


def _check_embedding(model: Any, name: str, copy: Any) -> None:
    """PEFT saves a copy of each embedding that it adapts. vLLM drops it, even if it was trained."""
    for path, layer in model.named_modules(remove_duplicate=False):
        layer = getattr(layer, "base_layer", layer)
        if path.rpartition(".")[2] == name and hasattr(layer, "shard_indices"):
            rows = copy[layer.shard_indices.org_vocab_start_index : layer.shard_indices.org_vocab_end_index]
            own = layer.weight[: layer.shard_indices.num_org_elements].cpu()
            if rows.shape != own.shape or not rows.to(own.dtype).allclose(own, **ROUNDING):
                raise Misfit(f"it has its own {name}, which vLLM would leave out")


def _never_runs(layer: Any) -> bool:
    """Such as a tower, in a server that takes only text."""
    from vllm.model_executor.models.utils import StageMissingLayer

    return isinstance(layer, StageMissingLayer)


def _places(manager: Any) -> Iterator[tuple[str, _Place]]:
    """The layers that take an adapter, by their names and sizes before vLLM fused or split them."""
    from vllm.lora import layers

    for name, it in manager.modules.items():
        if is_bypassed(manager.model, name):
            continue
        parts = manager.packed_modules.get(name, [name])
        if isinstance(it, layers.LogitsProcessorWithLoRA):
            yield name, _Place(it.hidden_size, {it.base_layer.org_vocab_size})
        elif isinstance(it, layers.VocabParallelEmbeddingWithLoRA):
            yield name, _Place(it.base_layer.org_vocab_size, {it.base_layer.embedding_dim})
        elif isinstance(it, layers.FusedMoEWithLoRA):
            sizes = it.moe_config
            outer = sizes.hidden_dim_unpadded
            inner = sizes.intermediate_size_per_partition_unpadded * sizes.tp_size
            if isinstance(it, layers.FusedMoE3DWithLoRA):
                yield f"{name}.base_layer", _Place(outer, {2 * inner}, sizes.num_experts)
                yield name, _Place(inner, {outer}, sizes.num_experts)
            else:
                up, down = _Place(outer, {inner}), _Place(inner, {outer})
                each = [up, down] if manager._is_non_gated_moe else [up, down, up]
                yield from zip(parts, cycle(each), strict=False)
        else:
            widths = _widths(it.base_layer)
            for index, part in enumerate(parts):
                yield part, _Place(it.base_layer.input_size, widths_of_part(widths, index, len(parts)))


def _widths(linear: Any) -> list[int]:
    """Of each matrix that it fuses. With more ranks than heads, vLLM repeats the keys and values."""
    widths = list(getattr(linear, "output_sizes", [linear.output_size]))
    widths[1:3] = (it // getattr(linear, "num_kv_head_replicas", 1) for it in widths[1:3])
    return widths


def widths_of_part(widths: list[int], index: int, parts: int) -> set[int]:
    """A checkpoint may itself fuse some neighbours, and then has fewer parts than there are widths."""
    spare = len(widths) - parts
    starts = range(index, index + spare + 1) if index else [0]
    ends = range(index + 1, index + spare + 2) if index < parts - 1 else [len(widths)]
    return {sum(widths[start:end]) for start in starts for end in ends if start < end}
