"""What `adapters.py` has each worker do."""

import os
from contextlib import suppress
from typing import Any

from . import launch
from .adapter_batches import keep_products_apart, score_with_own_adapter
from .adapter_fit import check_fit
from .adapter_merge import repeat_with_the_matrices
from .revision import revision_of


def note_origins() -> None:
    """Of the weights of each model that may be given adapters."""
    from vllm.model_executor.model_loader import base_loader

    build = base_loader.initialize_model

    def initialize_model(vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        model = build(vllm_config, *args, **kwargs)
        is_ours = launch.VARIABLE in os.environ or revision_of(vllm_config.model_config.model)
        if vllm_config.lora_config and is_ours:
            from .origins import Origins

            model.chainload_origins = Origins(model)
        return model

    base_loader.initialize_model = initialize_model


def chainload_take_adapters(worker: Any) -> None:
    keep_products_apart()
    score_with_own_adapter(worker.model_runner)
    repeat_with_the_matrices(worker.model_runner.lora_manager._adapter_manager)


def chainload_add_adapter(worker: Any, name: str, number: int, path: str) -> dict[str, Any]:
    """Returns a `failure`, or else `layers`: whether this worker takes each of the adapter's.

    It never raises. vLLM would leave the other ranks' replies unread, and take them for those to later calls.
    """
    try:
        from vllm.lora.request import LoRARequest

        request = LoRARequest(lora_name=name, lora_int_id=number, lora_path=path)
        layers = check_fit(worker.model_runner.lora_manager, request)
        worker.add_lora(request)
    except Exception as cause:
        with suppress(Exception):
            worker.remove_lora(number)
        return {"failure": f"{type(cause).__name__}: {cause}"}
    return {"layers": layers}
