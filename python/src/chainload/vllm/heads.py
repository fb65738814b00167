"""Finds what a checkpoint lacks of those last layers of a model that vLLM makes only if they are stored."""

import copy
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .._version import read_header
from .hooks import cannot_check

OUTPUT_LAYERS = {"lm_head", "head", "embed_out", "output", "output_layer"}
# Of each token, in ColBERT and its kin.
PROJECTIONS = "colbert_linear", "custom_text_proj"
# It has none, though vLLM serves it with ColQwen3's class.
UNPROJECTED = "Qwen3VLNemotronEmbedModel"


def lacking_in_heads(model: Any, settings: Any, stored_names: set[str]) -> Iterator[str]:
    if settings.convert_type == "classify":
        yield from _lacking_bias(model, settings, "score")
    elif settings.runner_type == "generate" and settings.using_transformers_backend():
        yield from _lacking_bias(model, settings, "lm_head")
    if settings.runner_type != "pooling":
        return
    for name in () if UNPROJECTED in settings.architectures else PROJECTIONS:
        if getattr(model, name, True) is None and model.pooler.head.projector is None:
            yield f"{name}.weight"
    # A reranker's classifier is made from rows of an output layer, which exists only during the load.
    text = settings.hf_text_config
    if any(getattr(it, "classifier_from_token", None) for it in (settings.hf_config, text)):
        if not (text.tie_word_embeddings or any(OUTPUT_LAYERS & set(it.split(".")) for it in stored_names)):
            yield "lm_head.weight"
    if "BertForMaskedLM" in settings.architectures and not text.tie_word_embeddings:
        if not any(it.endswith("decoder.weight") for it in stored_names):
            yield "cls.predictions.decoder.weight"  # vLLM has put the embedding in its place.
    if listing := _find(settings, "modules.json"):
        modules = json.loads(listing.read_bytes())
        for it in modules.get("modules", []) if isinstance(modules, dict) else modules:
            if it.get("type", "").endswith(".Dense"):
                yield from _lacking_in_dense(settings, Path(it.get("path", "")))


def always_claimed(model: Any) -> set[str]:
    """What it names as loaded whatever the checkpoint has, though it got no values as it was built."""
    from .defaults import has_defaults

    weights = (getattr(getattr(model, it, None), "weight", None) for it in PROJECTIONS)
    return {"pooler.head.projector.weight" for it in weights if it is not None and not has_defaults(it)}


def _lacking_bias(model: Any, settings: Any, head: str) -> Iterator[str]:
    """vLLM has one such head for many architectures, so only Transformers knows whether it has a bias."""
    layer = getattr(model, head, None)
    if hasattr(layer, "weight") and getattr(layer, "bias", None) is None:
        try:
            defined = _defined_parameters(settings)
        except Exception as cause:
            cannot_check(f"Transformers cannot build this model ({cause!r}), so it may lack {head}.bias")
        else:
            yield from (it for it in defined if it.split(".")[-2:] == [head, "bias"])


def _defined_parameters(settings: Any) -> list[str]:
    """Empty for an architecture that only vLLM defines."""
    import torch
    import transformers

    config = copy.deepcopy(settings.hf_config)
    config._attn_implementation = "eager"
    with torch.device("meta"):
        if kind := getattr(transformers, settings.architectures[0], None):
            return list(dict(kind(config).named_parameters()))
        if settings.runner_type == "generate" and "AutoModelForCausalLM" in getattr(config, "auto_map", {}):
            build = transformers.AutoModelForCausalLM.from_config
            return list(dict(build(config, trust_remote_code=settings.trust_remote_code).named_parameters()))
    return []


def _lacking_in_dense(settings: Any, folder: Path) -> Iterator[str]:
    """Sentence Transformers give such a layer its own folder. vLLM skips one that it cannot load."""
    import torch

    names = []
    if file := _find(settings, folder / "model.safetensors"):
        names = list(read_header(file))
    elif file := _find(settings, folder / "pytorch_model.bin"):
        names = list(torch.load(file, map_location="cpu", weights_only=True))
    stored = {it.rpartition(".")[2] for it in names}
    if not (config := _find(settings, folder / "config.json")) or "weight" not in stored:
        yield f"{folder}.weight"
    elif json.loads(config.read_bytes()).get("bias", True) and "bias" not in stored:
        yield f"{folder}.bias"


def _find(settings: Any, name: str | Path) -> Path | None:
    """As vLLM does, so that `--split` fetches the file."""
    from vllm.transformers_utils import repo_utils

    found = repo_utils.try_get_local_file(settings.model, str(name))
    return found if isinstance(found, Path) else None
