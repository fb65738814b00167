"""Holds a plain load, on any engine, to one rule: all the state that is read comes from the checkpoint.

`untouched.py` finds the parameters that got nothing. `marks.py` and `fused.py` find those that got only a
part. `gaps.py` says what follows from that. `audit.py` proves more, but costs time for each tensor, and may
refuse a sound load on an untested engine.
"""

from collections.abc import Callable, Iterator
from contextlib import nullcontext
from typing import Any
from unittest.mock import patch

from .fused import Matrices
from .gaps import refuse_gaps
from .heads import always_claimed, lacking_in_heads
from .hooks import cannot_check
from .loading import expert_layers, is_padded
from .marks import ALWAYS_STORED, Marks
from .missing import refuse_unfilled
from .order import or_doubt
from .revision import revision_of
from .side_files import lacking_in_side_files, whole_state_dicts
from .unseen import refuse_unseen_loads, vouch_for
from .untouched import Untouched, used_layers


def check_plain_loads() -> None:
    from vllm.model_executor.model_loader import base_loader
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
    from vllm.model_executor.model_loader.runai_streamer_loader import RunaiModelStreamerLoader

    build = base_loader.initialize_model

    def initialize_model(vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        from .defaults import noting_defaults

        if not revision_of(vllm_config.model_config.model):
            return build(vllm_config, *args, **kwargs)
        with noting_defaults(), whole_state_dicts():
            return build(vllm_config, *args, **kwargs)

    base_loader.initialize_model = initialize_model
    for kind in DefaultModelLoader, RunaiModelStreamerLoader:
        kind.load_weights = _checked(kind.load_weights)
    refuse_unseen_loads()


def _checked(load: Callable[..., None]) -> Callable[..., None]:
    def load_weights(loader: Any, model: Any, model_config: Any) -> None:
        watch = _Watch(model)
        # A draft gets layers from its main model later on, and one that is broken changes no answer.
        is_judged = revision_of(model_config.model) and model_config.runner_type != "draft"
        if is_judged and (doubt := or_doubt(watch.begin)):
            cannot_check(f"{doubt}, so a checkpoint that lacks a tensor may be served")
            is_judged = False
        with patch.object(model, "load_weights", watch.load) if is_judged else nullcontext():
            load(loader, model, model_config)
        if is_judged:
            watch.judge(model_config, getattr(loader, "local_expert_ids", None))
            vouch_for(model)

    return load_weights


class _Watch:
    def __init__(self, model: Any) -> None:
        self._model, self._load = model, model.load_weights
        self._untouched, self._marks, self._matrices = Untouched(model), Marks(model), Matrices()
        self._stored_names: set[str] = set()
        self._loaded_names: set[str] | None = None

    def begin(self) -> None:
        self._untouched.note()
        self._marks.put()

    def load(self, weights: Any) -> set[str] | None:
        def noted() -> Iterator[tuple[str, Any]]:
            for name, tensor in weights:
                self._matrices.add(name, tensor.dtype)
                self._stored_names.add(name)
                yield name, tensor

        with lacking_in_side_files(self._model) as lacking:
            names: set[str] | None = self._load(noted())
        refuse_unfilled(lacking)
        # A copy, since vLLM adds those that it exempts.
        self._loaded_names = None if names is None else set(names) - always_claimed(self._model)
        return names

    def judge(self, settings: Any, own_experts: set[int] | None) -> None:
        """`own_experts` are those that the loader reads, if it skips any."""
        marked = self._marks.take_back() | dict(_quantised_as_they_load(self._model))
        touched = self._untouched.is_filled(self._loaded_names, self._stored_names)
        refuse_gaps(self._model, settings, marked, touched)
        fusions = (getattr(it, "packed_modules_mapping", None) or {} for it in self._model.modules())
        lacking = list(self._matrices.lacking_companions(parts for it in fusions for parts in it.values()))
        layers = expert_layers(self._model)
        if any(is_padded(it) and not hasattr(it.quant_method, "unquantized_backend") for it in layers):
            count = min(it.moe_config.num_logical_experts for it in layers)
            numbers = [it for it in range(count) if own_experts is None or it in own_experts]
            lacking += self._matrices.lacking_experts(numbers, layers[0].moe_config.is_act_and_mul)
        refuse_unfilled([*lacking, *lacking_in_heads(self._model, settings, self._stored_names)])


def _quantised_as_they_load(model: Any) -> Iterator[tuple[str, bool]]:
    """Whether each is filled. Such a layer has no memory to mark, but vLLM counts what it is given."""
    from vllm.model_executor.model_loader.reload.layerwise import get_layerwise_info

    from .defaults import has_defaults

    padded = set(filter(is_padded, expert_layers(model)))
    for prefix, layer in used_layers(model):
        if getattr(getattr(layer, "quant_method", None), "uses_meta_device", False):
            stored = (
                it
                for name, it in layer.named_parameters(recurse=False)
                if ALWAYS_STORED.fullmatch(name)
                or name.endswith("weight_scale")
                or (name in ("w13_bias", "w2_bias") and layer.moe_config.has_bias)
            )
            waiting = [it for it in stored if it.is_meta and not has_defaults(it)]
            needed = sum(getattr(it, "weight_loader_numel", it.numel()) for it in waiting)
            given = get_layerwise_info(layer).load_numel
            yield f"{prefix}weight", given >= needed or (layer in padded and given > 0)
