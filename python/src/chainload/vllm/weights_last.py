"""Has a worker compile and warm up on placeholders while its weights arrive, and take them last.

The load ends the worker's own warm-up, or else the start of its front end (`front_end.py`). So vLLM is not
ready until every rank has its weights, and a load that fails is a start that fails.
"""

import functools
import logging
import os
import time
from collections.abc import Callable
from typing import Any, NoReturn
from unittest.mock import patch

from .._version import Version
from . import front_end, order
from .loading import expert_layers, is_padded, load_into, prepare_for_loads
from .traits import unprovable
from .unseen import vouch_for

log = logging.getLogger("vllm.chainload")

SWITCH = "CHAINLOAD_WEIGHTS_LAST"
# A prime, so that a matrix's rows differ, and the warm-up's tokens spread over the experts.
PATTERN_ITEMS = 65_521
# As small as vLLM's own dummy weights, so that nothing overflows.
PLACEHOLDER_BOUND = 1e-3


def take_weights_last(version: Version) -> None:
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    # Every executor calls its worker through this wrapper, whatever the worker's class.
    WorkerWrapperBase.load_model = functools.partialmethod(_load_model, version)
    WorkerWrapperBase.chainload_take_weights = lambda _: None


def _load_model(wrapper: Any, version: Version, *args: Any, **kwargs: Any) -> Any:
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader

    load_plainly, config = DefaultModelLoader.load_weights, wrapper.vllm_config

    def load_weights(loader: Any, model: Any, settings: Any) -> None:
        _load_or_defer(wrapper, version, model, lambda: load_plainly(loader, model, settings))

    if obstacle := order.or_doubt(lambda: _obstacle(config, version)):
        _explain(obstacle)
        return wrapper.worker.load_model(*args, **kwargs)
    with patch.object(DefaultModelLoader, "load_weights", load_weights):
        return wrapper.worker.load_model(*args, **kwargs)


def _obstacle(config: Any, version: Version) -> str | None:
    """What rules it out, whatever has been proven."""
    if (setting := os.environ.get(SWITCH) or "auto") != "auto":
        return f"{SWITCH} is {setting}, and not auto"
    if os.path.realpath(config.model_config.model) != os.path.realpath(version.path):
        return f"the model is not the directory of {version.ref}"
    if traits := unprovable(config):
        return f"no test can show that the other order is right with {', '.join(traits)}"
    return None


def _load_or_defer(wrapper: Any, version: Version, model: Any, load_plainly: Callable[[], None]) -> None:
    config = wrapper.vllm_config
    if reason := order.reason_to_load_first(config, model, version):
        _explain(reason)
        return load_plainly()
    log.info("Chainload: warming up on placeholders, and taking the weights last")
    _fill_with_placeholders(model)
    prepare_for_loads(wrapper.vllm_config)
    _load_after_warm_up(wrapper, version)
    vouch_for(model)


def _fill_with_placeholders(model: Any) -> None:
    """With a repeated pattern, since drawing a number for each weight would take a CPU minutes."""
    import torch

    from .audit import stored_parameters

    pattern = torch.empty(PATTERN_ITEMS, dtype=torch.float32, device="cpu")
    pattern.uniform_(-PLACEHOLDER_BOUND, PLACEHOLDER_BOUND, generator=torch.Generator().manual_seed(0))
    # No load writes to their padding, so a placeholder there could stay for good.
    padded = set(filter(is_padded, expert_layers(model)))
    for layer, _, it in stored_parameters(model):
        if layer in padded:
            it.data.zero_()
        else:
            values = pattern.to(it.device, it.dtype).repeat(it.numel() // PATTERN_ITEMS + 1)
            it.data.copy_(values[: it.numel()].view(it.shape))


def _load_after_warm_up(wrapper: Any, version: Version) -> None:
    warm_up = wrapper.compile_or_warm_up_model

    def refuse(*_: object, **__: object) -> NoReturn:
        raise RuntimeError(f"this worker has placeholders, and not yet the weights of {version.ref}")

    def load() -> None:
        log.info("Chainload: warm, and taking each shard as it arrives")
        began = time.monotonic()
        load_into(wrapper.worker, wrapper.vllm_config.model_config.model)
        del wrapper.execute_model, wrapper.chainload_take_weights
        log.info("Chainload: every parameter is from %s, %.1f s later", version.ref, time.monotonic() - began)

    def warm_up_and_load(*args: Any, **kwargs: Any) -> Any:
        result = warm_up(*args, **kwargs)
        wrapper.chainload_take_weights()
        return result

    wrapper.execute_model, wrapper.chainload_take_weights = refuse, load
    if not front_end.will_ask():
        wrapper.compile_or_warm_up_model = warm_up_and_load


def _explain(reason: str) -> None:
    log.info("Chainload: the weights come before the warm-up, because %s", reason)
