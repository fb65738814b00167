"""What `adapters.py` has each worker do."""

from contextlib import suppress
from typing import Any

from .adapter_batches import keep_products_apart, score_with_own_adapter
from .adapter_fit import check_fit


def chainload_take_adapters(worker: Any) -> None:
    keep_products_apart()
    score_with_own_adapter(worker.model_runner)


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
