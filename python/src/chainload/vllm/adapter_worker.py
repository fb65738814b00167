"""What `adapters.py` has each worker do. Without either step, vLLM answers wrongly with no error."""

from collections.abc import Callable
from functools import partial
from typing import Any


def chainload_take_adapters(worker: Any) -> None:
    """A token with no adapter has the slot -1, which vLLM 0.32's kernels for a CPU take for the last slot.

    So a request for the base model would get an adapter's answer, whenever the two share a batch.
    """
    from vllm.lora.ops.torch_ops import lora_ops
    from vllm.lora.punica_wrapper import punica_cpu

    for module in lora_ops, punica_cpu:
        for name in "bgmv_expand", "bgmv_expand_slice":
            setattr(module, name, partial(_expand_only_slotted, getattr(module, name)))


def _expand_only_slotted(
    expand: Callable[..., None],
    inputs: Any,
    weights: Any,
    outputs: Any,
    slots: Any,
    *args: Any,
    **kwargs: Any,
) -> None:
    expand(inputs.masked_fill(slots[:, None] < 0, 0), weights, outputs, slots, *args, **kwargs)


def chainload_misfits(worker: Any, path: str) -> list[str]:
    """The adapter's layers that this worker's model lacks, or has in another size. It changes nothing.

    vLLM skips the layers that it cannot find, and pads those that are too small.
    """
    from vllm.lora.request import LoRARequest

    loader = worker.model_runner.lora_manager
    load, manager = loader._load_adapter, loader._adapter_manager
    try:
        layers = load(LoRARequest(lora_name=path, lora_int_id=1, lora_path=path)).loras
    except Exception as cause:
        return [repr(cause)]
    model, fused = manager.model, manager.packed_modules_mapping
    return [name for name, weights in layers.items() if not _fits(model, fused, name, weights)]


def _fits(layer: Any, fused: dict[str, list[str]], name: str, weights: Any) -> bool:
    from vllm.model_executor.layers.linear import ColumnParallelLinear, RowParallelLinear
    from vllm.model_executor.models.utils import PPMissingLayer, StageMissingLayer

    for step in name.split("."):
        names = [step, *(whole for whole, parts in fused.items() if step in parts)]
        if (layer := next((getattr(layer, it) for it in names if hasattr(layer, it)), None)) is None:
            return False
        # Experts have layouts of their own, and the other two are not run by this worker.
        if step == "experts" or isinstance(layer, PPMissingLayer | StageMissingLayer):
            return True
    # vLLM may have fused, padded or repeated a layer's other side.
    layer = getattr(layer, "base_layer", layer)
    if isinstance(layer, ColumnParallelLinear):
        return bool(layer.input_size == weights.lora_a.shape[-1])
    return not isinstance(layer, RowParallelLinear) or bool(layer.output_size == weights.lora_b.shape[0])
