"""A live swap's steps inside each of vLLM's workers. `live_swap.py` and `following.py` call them by name.

A worker computes nothing from the start of `chainload_load` until `chainload_resume`. So whatever fails or
dies in between, on any rank or in the caller, no answer comes from a mix of two versions.
"""

import os
from pathlib import Path
from typing import Any, NoReturn

from .._errors import Error
from . import launch
from .adapter_worker import chainload_add_adapter, chainload_take_adapters
from .checkpoint import stored_twice
from .loading import load_into
from .staging import Stage
from .traits import traits_of


def teach_workers() -> None:
    """vLLM takes only one `worker_extension_cls`, which we leave to the user."""
    from vllm.v1.worker.worker_base import WorkerBase

    following = chainload_follow, chainload_stage, chainload_load_staged, chainload_advance
    adapters = chainload_take_adapters, chainload_add_adapter
    for step in chainload_traits, chainload_load, chainload_resume, *following, *adapters:
        setattr(WorkerBase, step.__name__, step)


def chainload_traits(worker: Any, weights_path: str) -> list[str]:
    """All that decides whether a swap from `weights_path` is right. It changes nothing."""
    traits = traits_of(worker.vllm_config, worker.get_model())
    if not _holds(worker, weights_path):
        traits.append(f"an engine that was loaded from {worker.vllm_config.model_config.model}")
    elif twice := stored_twice(Path(weights_path)):
        traits.append(twice)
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


def chainload_follow(worker: Any) -> list[str]:
    """Readies the worker to lease versions by itself, and returns its traits."""
    try:
        worker.chainload_leases = Stage(launch.read())
    except Error as cause:
        return [f"a worker that cannot follow, since {cause}"]
    return chainload_traits(worker, str(worker.chainload_leases.serving.path))


def chainload_stage(worker: Any, ref: str) -> list[str]:
    return list(worker.chainload_leases.prepare(ref))


def chainload_load_staged(worker: Any, ref: str) -> None:
    if ref != worker.chainload_leases.serving.ref:
        chainload_load(worker, str(worker.chainload_leases.staged(ref).path))


def chainload_advance(worker: Any, ref: str) -> str | None:
    """Returns the new lease's file."""
    if ref == worker.chainload_leases.serving.ref:
        return None
    worker.chainload_leases.advance(ref)
    chainload_resume(worker, str(worker.chainload_leases.serving.path))
    return os.readlink(f"/proc/self/fd/{worker.chainload_leases.serving.fileno()}")


def _holds(worker: Any, weights_path: str) -> bool:
    loaded: str = worker.vllm_config.model_config.model
    return os.path.realpath(loaded) == os.path.realpath(weights_path)
