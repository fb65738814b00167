"""Has an adapter act as it would if it were merged into the checkpoint, or says why it may not."""

from collections.abc import Callable
from functools import partial
from typing import Any

from .hooks import cannot_check


def repeat_with_the_matrices(manager: Any) -> None:
    """Where one matrix fills two parts of a layer, as Gemma 4's keys and values, its adapter does too."""
    for path, wrapper in manager.modules.items():
        if twins := _twins(manager, path):
            wrapper.set_lora = partial(_set_twins, wrapper.set_lora, twins)


def doubt_of_merge(manager: Any, part: str, word: str) -> str | None:
    """`part` is vLLM's name for what is adapted, and `word` ends the adapter's name for it."""
    from vllm.lora import layers
    from vllm.model_executor.layers.vocab_parallel_embedding import VocabParallelEmbedding

    if "experts" in part.split("."):
        return None
    path = next((it for it, parts in manager.packed_modules.items() if part in parts), part)
    layer = _base_layer(manager, path)
    if isinstance(manager.modules[path], layers.VocabParallelEmbeddingWithLoRA):
        if type(layer).forward is not VocabParallelEmbedding.forward:
            return f"{part} does more than look up rows, and vLLM would not do that to the adapter's"
    origins = getattr(manager.model, "chainload_origins", None)
    if not (origins and (matrices := origins.matrices_in(layer))):
        cannot_check(f"this loader does not show how it fills {part}, so an adapter may be misapplied")
        return None
    # A matrix of another name is in another format, such as Mistral's, which the load converts.
    if word in origins.altered_in(layer):
        return f"vLLM changes {part} as it loads it, and would not change the adapter alike"
    if twins := _twins(manager, path):
        if manager.packed_modules[path].index(part) in twins:
            return f"the checkpoint has no {part}"
    elif word in (matrices[it] for it in origins.repeats_in(layer)):
        return f"vLLM repeats some of {part} as it loads it, and would not repeat the adapter"
    return None


def _twins(manager: Any, path: str) -> dict[int, int]:
    """For each part of a layer that is a copy of another, that other."""
    origins, layer = getattr(manager.model, "chainload_origins", None), _base_layer(manager, path)
    words = [it.rpartition(".")[2] for it in manager.packed_modules.get(path, [])]
    if not origins or len(matrices := origins.matrices_in(layer)) != len(words):
        return {}
    repeats: dict[int, int] = origins.repeats_in(layer)
    return repeats if all(matrices[it] == words[it] for it in repeats.values()) else {}


def _set_twins(put: Callable[..., None], twins: dict[int, int], slot: int, *sides: list[Any]) -> None:
    put(slot, *([side[twins.get(at, at)] for at in range(len(side))] for side in sides))


def _base_layer(manager: Any, path: str) -> Any:
    layer = manager.model.get_submodule(path)
    return getattr(layer, "base_layer", layer)
