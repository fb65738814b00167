"""Puts a checkpoint into a live model, inside one of vLLM's workers. Swaps and weights last both do so here.

The caller must keep the worker from computing until `load_into` has returned, and for good if it raises.
`traits.py` says on which engines the result is known to be right.
"""

import os
import weakref
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from typing import Any
from unittest.mock import patch

from .kv_cache import zero_all_blocks
from .missing import WeightsMissing, some_of
from .revision import revision_of

RELOAD_MODE = "VLLM_RELOAD_MODE"


def prepare_for_loads(config: Any) -> None:
    """Call it before the first weights are processed. From 0.35, vLLM's default reload fails on a CPU."""
    if config.device_config.device_type == "cpu":
        os.environ.setdefault(RELOAD_MODE, "layerwise")


def load_into(worker: Any, weights_path: str) -> None:
    """Takes each shard as it opens. Raises unless every parameter then comes from `weights_path`."""
    from .audit import audited

    config, model = worker.vllm_config, worker.get_model()
    before = _addresses(model)
    with (
        _packing(config, model) if config.device_config.device_type == "cpu" else nullcontext(),
        audited(model),
    ):
        worker.reload_weights(weights_path=weights_path)
    zero_all_blocks(worker)
    # vLLM forgets it in a reload.
    config.model_config.revision = revision_of(weights_path)
    if moved := sorted(name for name, _ in before - _addresses(model)):
        raise WeightsMissing(f"{some_of(moved)} moved, and captured graphs would read the old values")


def expert_layers(model: Any) -> list[Any]:
    from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts

    return [it for it in model.modules() if isinstance(it, RoutedExperts)]


def is_padded(experts: Any) -> bool:
    sizes = vars(experts.moe_config)
    return any(
        sizes[it] != sizes[f"{it}_unpadded"] for it in ("hidden_dim", "intermediate_size_per_partition")
    )


def _addresses(model: Any) -> set[tuple[str, int]]:
    return {(name, it.data_ptr()) for name, it in model.named_parameters(remove_duplicate=False)}


@contextmanager
def _packing(config: Any, model: Any) -> Iterator[None]:
    """Two steps of a start on a CPU that vLLM's reload leaves out. It then answers wrongly, with no error."""
    from vllm.config import set_current_vllm_config
    from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead, VocabParallelEmbedding

    # Experts are left in the checkpoint's layout, which their kernel takes for its own. Each layer is packed
    # as it arrives, since that takes a second for each gigabyte.
    def process_and_pack(process: Callable[[Any], None], layer: Any) -> None:
        process(layer)
        layer.quant_method.moe_kernel.fused_experts.process_weights_after_loading(layer)

    embeddings = (it for it in model.modules() if type(it) is VocabParallelEmbedding)
    packed = {it: weakref.ref(it.cpu_linear) for it in embeddings if getattr(it, "cpu_linear", None)}
    with ExitStack() as patches:
        for method in (it.quant_method for it in expert_layers(model)):
            if hasattr(method, "unquantized_backend"):
                both = partial(process_and_pack, method.process_weights_after_loading)
                patches.enter_context(patch.object(method, "process_weights_after_loading", both))
        yield
    # A tied output layer still multiplies by a packed copy of the old weights.
    uses = Counter(id(it) for _, it in model.named_parameters(remove_duplicate=False))
    fresh = {id(it.weight): it.cpu_linear for it, old in packed.items() if it.cpu_linear is not old()}
    with set_current_vllm_config(config):
        for layer in model.modules():
            if isinstance(layer, ParallelLMHead) and any(uses[id(it)] > 1 for it in layer.parameters()):
                # vLLM has just packed the same matrix for the embedding, and that is a tenth of a small load.
                if multiply := fresh.get(id(getattr(layer, "weight", None))):
                    layer.cpu_linear = multiply
                else:
                    layer.quant_method.process_weights_after_loading(layer)
