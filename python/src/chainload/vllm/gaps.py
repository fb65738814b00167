"""Keeps an engine from answering with parameters that a plain load has left without values.

A model of text uses all its layers, so its start fails. A pooling or multimodal model may rightly leave empty
a layer that it never uses, so there it is the layer's first use that fails.
"""

import copy
import logging
from functools import partial
from typing import Any

from .missing import refuse_unfilled, some_of

log = logging.getLogger("vllm.chainload")

# vLLM computes with a linear layer or an embedding through these, also under an adapter.
USES = "apply", "embedding"


def refuse_gaps(model: Any, settings: Any, is_filled: dict[str, bool]) -> None:
    if not (gaps := [name for name, it in is_filled.items() if not it]):
        return
    if absent := _absent_towers(model, settings, is_filled):
        log.warning("Chainload: the checkpoint has none of %s, so give it only text", some_of(absent))
        gaps = [it for it in gaps if not it.startswith(tuple(f"{tower}." for tower in absent))]
    if settings.runner_type == "generate" and not settings.multimodal_config:
        refuse_unfilled(gaps)
    refuse_unfilled([it for it in gaps if it.rpartition(".")[2].startswith(("w13_", "w2_"))])  # Experts.
    if gaps:
        log.warning("Chainload: %s got no values, and the engine will end if it uses them", some_of(gaps))
    for name in gaps:
        layer = model.get_submodule(name.rpartition(".")[0])
        layer.quant_method = copy.copy(layer.quant_method)  # Layers may share one.
        for use in USES:
            setattr(layer.quant_method, use, partial(_refuse, name))


def _absent_towers(model: Any, settings: Any, is_filled: dict[str, bool]) -> list[str]:
    """A checkpoint that was saved without them serves text rightly, though vLLM's warm-up runs them."""
    towers = set(getattr(model, "_tower_model_names", []))
    # That has only those of the last kind of input. A pooling model's other parts may be its head.
    language = {it.partition(".")[0] for it in getattr(model, "_language_model_names", [])}
    if language and settings.runner_type == "generate":
        towers |= {name for name, _ in model.named_children()} - language - {"lm_head"}
    return sorted(
        tower
        for tower in towers
        if {it for name, it in is_filled.items() if name.startswith(f"{tower}.")} == {False}
    )


def _refuse(name: str, /, *_: object, **__: object) -> None:
    refuse_unfilled([name])
