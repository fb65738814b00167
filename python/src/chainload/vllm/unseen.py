"""Notices a model of ours whose load no check has seen. Any plug-in may bring a loader of its own.

A plain start is vLLM's own, and only gets a warning. One that our flags have changed is refused.
"""

import logging
import os
from typing import Any

from . import launch, split
from .hooks import cannot_check
from .revision import revision_of

log = logging.getLogger("vllm.chainload")

MARK = "chainload_is_checked"
# The first two fail if a key is left over. The last takes what the daemons of `preload.py` have checked.
CHECKED_ELSEWHERE = "sharded_state", "runai_streamer_sharded", "ipc_cache"


def vouch_for(model: Any) -> None:
    """For a check that has passed the model, or that keeps it from answering until then."""
    setattr(model, MARK, True)


def refuse_unseen_loads() -> None:
    from vllm.v1.worker.worker_base import WorkerWrapperBase

    # No worker answers before this step, however it came by its model.
    proceed = WorkerWrapperBase.initialize_from_config

    def initialize_from_config(wrapper: Any, *args: Any, **kwargs: Any) -> Any:
        config = wrapper.vllm_config
        if revision_of(config.model_config.model):
            if _is_built_in(config.load_config, "dummy"):
                log.warning("Chainload: under --load-format dummy, the weights are not the version's")
            else:
                require_seen(wrapper.worker.get_model(), config.load_config)
        return proceed(wrapper, *args, **kwargs)

    WorkerWrapperBase.initialize_from_config = initialize_from_config


def require_seen(model: Any, load_config: Any) -> None:
    if getattr(model, MARK, False) or _is_built_in(load_config, *CHECKED_ELSEWHERE):
        return
    doubt = (
        f"Chainload cannot check a load by --load-format {load_config.load_format}, "
        "so a checkpoint that lacks a tensor may be served"
    )
    # The engines of a `vllm preload` would take its dummy weights for the version's.
    if launch.VARIABLE in os.environ or split.VARIABLE in os.environ or _is_built_in(load_config, "dummy"):
        cannot_check(doubt)
    else:
        log.warning("%s", doubt)


def _is_built_in(load_config: Any, *formats: str) -> bool:
    """A plug-in may register its loader under a name of vLLM's."""
    from vllm.model_executor.model_loader import get_model_loader

    if load_config.load_format not in formats:
        return False
    return type(get_model_loader(load_config)).__module__.startswith("vllm.")
