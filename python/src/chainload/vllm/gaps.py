"""Keeps an engine from answering with parameters that a plain load has left without values.

A language model that generates uses all its layers, so its start fails. A pooling model or a tower may
rightly leave empty a layer that it never uses. There the layer's first use fails, if we would see that use.
"""

import copy
import logging
from functools import partial
from typing import Any

from .bypassed import is_bypassed
from .missing import WeightsMissing, refuse_unfilled, some_of

log = logging.getLogger("vllm.chainload")

# vLLM computes with a linear layer or an embedding through these, also under an adapter.
USES = "apply", "embedding"


def refuse_gaps(model: Any, settings: Any, marked: dict[str, bool], touched: dict[str, bool]) -> None:
    """Both say whether a parameter is filled. The first has only matrices, and knows those better."""
    if not (gaps := [name for name, it in (touched | marked).items() if not it]):
        return
    # Transformers calls an encoder's own pooler, but vLLM's embedder drops the result and pools by itself.
    if _is_a(model, "EmbeddingMixin"):
        gaps = [it for it in gaps if not it.startswith("model.pooler.")]
    if "score.weight" in gaps and _may_get_a_head(settings):
        # vLLM computes with it, and then replaces the rows of those adapters that bring their own.
        log.warning("Chainload: score.weight got no values, so only adapters that bring one get scores")
        model.score.weight.data.fill_(float("nan"))
        gaps.remove("score.weight")
    language = _language_model(model, settings)
    if absent := _absent_towers(model, settings, marked, touched):
        if settings.supports_multimodal_inputs:
            raise WeightsMissing(
                f"the checkpoint has none of {some_of(absent)}; to serve text, give --language-model-only"
            )
        log.warning("Chainload: the checkpoint has none of %s, which text does not need", some_of(absent))
    if absent or _has_skipped_its_towers(model, settings):
        # What lies in no layer, such as the embedding of a picture's line break, goes with the towers.
        gaps = [it for it in gaps if "." in it and not it.startswith(tuple(f"{tower}." for tower in absent))]
    refuse_unfilled([it for it in gaps if it.startswith(language) or not _can_be_trapped(model, it)])
    if gaps:
        log.warning("Chainload: %s got no values, and the engine will end if it uses them", some_of(gaps))
    for name in gaps:
        layer = model.get_submodule(name.rpartition(".")[0])
        layer.quant_method = copy.copy(layer.quant_method)  # Layers may share one.
        for use in USES:
            setattr(layer.quant_method, use, partial(_refuse, name))


def _may_get_a_head(settings: Any) -> bool:
    from vllm.config import get_current_vllm_config

    return settings.convert_type == "classify" and get_current_vllm_config().lora_config is not None


def _language_model(model: Any, settings: Any) -> tuple[str, ...]:
    """The prefixes of the parameters that every answer needs."""
    if settings.runner_type != "generate":
        return ()
    if not settings.multimodal_config:
        return ("",)
    towers = getattr(model, "_tower_model_names", [])
    prefixes = (f"{it}." for it in ["lm_head", *getattr(model, "_language_model_names", [])])
    return tuple(it for it in prefixes if not any(tower.startswith(it) for tower in towers))


def _has_skipped_its_towers(model: Any, settings: Any) -> bool:
    is_divided = all(getattr(model, it, None) for it in ("_tower_model_names", "_language_model_names"))
    return is_divided and settings.runner_type == "generate" and not settings.supports_multimodal_inputs


def _can_be_trapped(model: Any, name: str) -> bool:
    from vllm.model_executor.layers.linear import LinearBase
    from vllm.model_executor.layers.vocab_parallel_embedding import VocabParallelEmbedding

    layer = model.get_submodule(path := name.rpartition(".")[0])
    # On a GPU, such a router gives its weight straight to a kernel.
    is_unseen = _is_a(layer, "GateLinear") or is_bypassed(model, path)
    return isinstance(layer, LinearBase | VocabParallelEmbedding) and not is_unseen


def _is_a(thing: object, kind: str) -> bool:
    return any(it.__name__ == kind for it in type(thing).__mro__)


def _absent_towers(model: Any, settings: Any, marked: dict[str, bool], touched: dict[str, bool]) -> list[str]:
    """A checkpoint that was saved without them serves text rightly. vLLM may build them all the same."""
    towers = set(getattr(model, "_tower_model_names", []))
    # That has only those of the last kind of input. A pooling model's other parts may be its head.
    language = {it.partition(".")[0] for it in getattr(model, "_language_model_names", [])}
    if language and settings.runner_type == "generate":
        towers |= {name for name, _ in model.named_children()} - language - {"lm_head"}

    def findings(tower: str, is_filled: dict[str, bool]) -> set[bool]:
        return {it for name, it in is_filled.items() if name.startswith(f"{tower}.")}

    return sorted(it for it in towers if (findings(it, marked) or findings(it, touched)) == {False})


def _refuse(name: str, /, *_: object, **__: object) -> None:
    refuse_unfilled([name])
