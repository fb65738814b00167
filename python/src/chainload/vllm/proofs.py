"""Whether an engine is known to answer rightly when it takes its weights last.

It is if our tests cover all its traits, or if an operator has run `prove.py` on its like. That leaves a small
version in the store, named for the engine. The proof holds while its tags `tried` and `passed` agree.
"""

import hashlib
import json
import os
import time
from pathlib import Path
from typing import Any

from .._client import resolve
from .._errors import UnknownVersion
from .._version import Version
from . import checkpoint
from .cache_key import architecture, graph_key
from .loading import RELOAD_MODE
from .traits import PROVEN, traits_of

# `prove.py` names a folder here. Each worker then describes itself in it, and takes its weights last.
PROVING_VARIABLE = "CHAINLOAD_PROVING"
PREFIX, TRIED, PASSED = "chainload-proofs", "tried", "passed"
# A proof saves tens of seconds, and a store that is down must cost far less.
LOOKUP_SECONDS = 2


def doubt(config: Any, model: Any, version: Version) -> str | None:
    """Why it is not known, if it is not. Raises `Error` if the agent or the store cannot tell in time."""
    unknown = ", ".join(sorted(set(traits_of(config, model)) - PROVEN))
    if obstacle := checkpoint.obstacle(version, LOOKUP_SECONDS if unknown and not is_being_made() else None):
        return obstacle
    if is_being_made():
        description = _describe(config, model, version)
        Path(os.environ[PROVING_VARIABLE], f"{os.getpid()}.json").write_text(json.dumps(description))
        return None
    if not unknown:
        return None
    name, deadline = name_of(_describe(config, model, version)), time.monotonic() + LOOKUP_SECONDS
    try:
        passed, tried = (
            resolve(f"{name}:{tag}", socket=version._socket, timeout=round(deadline - time.monotonic(), 2))
            for tag in (PASSED, TRIED)
        )
    except UnknownVersion:
        return f"the other order is not proven with {unknown}; `python -m chainload.vllm.prove` can prove it"
    return None if passed == tried else f"the last try to prove the other order failed; see {tried}"


def is_being_made() -> bool:
    return bool(os.environ.get(PROVING_VARIABLE))


def name_of(description: dict[str, Any]) -> str:
    return f"{PREFIX}/{hashlib.sha256(json.dumps(description, sort_keys=True).encode()).hexdigest()[:32]}"


def _describe(config: Any, model: Any, version: Version) -> dict[str, Any]:
    """All that a proof depends on. The node and the weights' values are not part of that."""
    import torch
    import vllm.envs
    from vllm.platforms import current_platform

    from .. import __version__

    if current_platform.is_cpu():
        device = " ".join(sorted(name for name, it in torch.cpu.get_capabilities().items() if it is True))
    else:
        device = current_platform.get_device_name()
    return {
        "traits": sorted(traits_of(config, model)),
        "releases": {"chainload": __version__, "torch": torch.__version__, "vllm": vllm.__version__},
        "device": device,
        "model": architecture(version) or version.ref,
        "settings": graph_key(config, version),
        # These choose kernels inside a layer. The other variables may name a node's cores or addresses.
        "switches": {name: it for name, it in vllm.envs.compile_factors().items() if isinstance(it, bool)},
        "runner": 2 if getattr(config, "use_v2_model_runner", True) else 1,  # 0.36 has only the second.
        "reload": os.environ.get(RELOAD_MODE),
        "kernels": sorted({name for layer in model.modules() for name in _kernels(layer)}),
    }


def _kernels(layer: Any) -> list[str]:
    """vLLM also chooses them by its environment, and by which packages are installed."""
    method = getattr(layer, "quant_method", None)
    parts = [layer, getattr(layer, "impl", None), method, *getattr(method, "__dict__", {}).values()]
    kinds = (it if isinstance(it, type) else type(it) for it in parts)
    return [it.__name__ for it in kinds if it.__module__ != "builtins"]
