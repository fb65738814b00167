"""Puts a checkpoint into a live model, inside one of vLLM's workers. Swaps and weights last both do so here.

The caller must keep the worker from computing until `load_into` has returned, and for good if it raises.
`traits.py` says on which engines the result is known to be right.
"""

from typing import Any

from .revision import revision_of


def load_into(worker: Any, weights_path: str) -> None:
    """Takes each shard as it opens. Raises unless every parameter then comes from `weights_path`."""
    from .audit import WeightsMissing, audited, some_of

    model = worker.get_model()
    before = _addresses(model)
    with audited(model):
        worker.reload_weights(weights_path=weights_path)
    # vLLM forgets it in a reload.
    worker.vllm_config.model_config.revision = revision_of(weights_path)
    if moved := sorted(name for name, _ in before - _addresses(model)):
        raise WeightsMissing(f"{some_of(moved)} moved, and captured graphs would read the old values")
    if worker.vllm_config.device_config.device_type == "cpu":
        _pack_again(worker)


def expert_layers(model: Any) -> list[Any]:
    from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts

    return [it for it in model.modules() if isinstance(it, RoutedExperts)]


def _addresses(model: Any) -> set[tuple[str, int]]:
    return {(name, it.data_ptr()) for name, it in model.named_parameters(remove_duplicate=False)}


def _pack_again(worker: Any) -> None:
    """Two steps of a start on a CPU that vLLM's reload leaves out. It then answers wrongly, with no error."""
    from vllm.config import set_current_vllm_config
    from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead

    model = worker.get_model()
    with set_current_vllm_config(worker.vllm_config):
        # A tied output layer still multiplies by a packed copy of the old weights.
        for layer in model.modules():
            if isinstance(layer, ParallelLMHead):
                layer.quant_method.process_weights_after_loading(layer)
        # Experts are left in the checkpoint's layout, which their kernel takes for its own.
        for layer in expert_layers(model):
            layer.quant_method.moe_kernel.fused_experts.process_weights_after_loading(layer)
