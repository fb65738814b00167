"""A live swap's steps inside each of vLLM's workers. `live_swap.py` calls them by name.

A worker computes nothing from the start of `chainload_load` until `chainload_resume`. So whatever fails or
dies in between, on any rank or in the caller, no answer comes from a mix of two versions.
"""

import os
from typing import Any, NoReturn

from .loading import load_into
from .traits import traits_of


def teach_workers() -> None:
    """vLLM takes only one `worker_extension_cls`, which we leave to the user."""
    from vllm.v1.worker.worker_base import WorkerBase

    for step in chainload_traits, chainload_load, chainload_resume:
        setattr(WorkerBase, step.__name__, step)


def chainload_traits(worker: Any, weights_path: str) -> list[str]:
    """All that decides whether a swap from `weights_path` is right. It changes nothing."""
    traits = traits_of(worker.vllm_config, worker.get_model())
    if not _holds(worker, weights_path):
        traits.append(f"an engine that was loaded from {worker.vllm_config.model_config.model}")
    return traits


def chainload_load(worker: Any, weights_path: str) -> None:
    def refuse(*_: object, **__: object) -> NoReturn:
        raise RuntimeError(f"Chainload's swap to {weights_path} has not finished; restart the engine")

    worker.execute_model = refuse
    load_into(worker, weights_path)
    worker.chainload_loaded = weights_path


def chainload_resume(worker: Any, weights_path: str) -> None:
    if vars(worker).pop("chainload_loaded", None) != weights_path:
        raise RuntimeError(f"this worker has not loaded {weights_path}")
    del worker.execute_model


def _holds(worker: Any, weights_path: str) -> bool:
    loaded: str = worker.vllm_config.model_config.model
    return os.path.realpath(loaded) == os.path.realpath(weights_path)
