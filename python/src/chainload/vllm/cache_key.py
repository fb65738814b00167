"""Lets a compile cache serve every version of one architecture.

vLLM hashes the model's path into the cache's key, and our path names the version. Compiled graphs take the
weights as inputs, so in place of the path we hash everything about the version except the weights' values.
"""

import copy
import fnmatch
import functools
import hashlib
import json
import os
import sys
from typing import Any

from .._version import Version, is_shard
from .revision import PREFIX

# Only these get the shared key. Others use the same hash to tell models apart, as `system_fingerprint` does.
CACHES = ("vllm.compilation.", "vllm.model_executor.warmup.", "vllm.v1.worker.startup_plan")
# These often change between versions, and shape no graph. Any other file might.
IRRELEVANT = [
    "*.index.json",
    "*.md",
    "chat_template.*",
    "generation_config.json",
    "tokenizer*",
    "trainer_state.json",
    # These also count as weights, so to hash them would be to wait for the end of the transfer.
    "optimizer.pt",
    "rng_state*.pth",
    "scaler.pt",
    "scheduler.pt",
    "training_args.bin",
]
# More than settings or code would take: probably weights, in a format whose shapes we cannot see.
MAX_HASHED_BYTES = 16 << 20


def share_between_versions(version: Version | None) -> None:
    """`version` is that of `run --early`. Any other model keeps the key that it has without the plug-in."""
    from vllm.config import VllmConfig

    name = _key_method(VllmConfig)
    original = getattr(VllmConfig, name)

    def key(config: Any, *args: Any, **kwargs: Any) -> Any:
        if config.model_config and sys._getframe(1).f_globals.get("__name__", "").startswith(CACHES):
            config = _as_a_cache_sees(config, version)
        return original(config, *args, **kwargs)

    setattr(VllmConfig, name, key)


def graph_key(config: Any, version: Version) -> str:
    """A digest of the settings that shape the engine's graphs, which versions of one architecture share."""
    factors = getattr(_as_a_cache_sees(config, version), _key_method(config))()
    return hashlib.sha256(json.dumps(factors, sort_keys=True).encode()).hexdigest()


def _key_method(config: Any) -> str:
    """It was renamed in vLLM 0.34."""
    return "compile_factors" if hasattr(config, "compile_factors") else "compute_hash"


def _as_a_cache_sees(config: Any, version: Version | None) -> Any:
    config = copy.copy(config)
    vars(config)["model_config"] = copy.copy(config.model_config)
    settings = vars(config.model_config)
    if (settings.get("revision") or "").startswith(PREFIX):
        settings["revision"] = None
    if (
        version
        and os.path.basename(settings["model"].rstrip("/")) == version.path.name
        and not may_freeze_weights(config)
    ):
        settings["model"] = architecture(version) or settings["model"]
    return config


@functools.cache
def architecture(version: Version) -> str | None:
    """A digest of the settings, the code, and the tensors' names, types and shapes; `None` if in doubt."""
    if version._part:
        return None
    tensors: dict[str, object] = {}
    others: dict[str, str] = {}
    for name in version.names():
        if is_shard(name):
            header = version.header(name)
            header.pop("__metadata__", None)
            folder = os.path.dirname(name)
            tensors |= {f"{folder}/{key}": [it["dtype"], it["shape"]] for key, it in header.items()}
        elif may_shape_graphs(name):
            if version.size(name) > MAX_HASHED_BYTES:
                return None
            others[name] = hashlib.sha256(version.wait_for(name).read_bytes()).hexdigest()
    return hashlib.sha256(json.dumps([tensors, others], sort_keys=True).encode()).hexdigest()


def may_shape_graphs(name: str) -> bool:
    return not any(fnmatch.fnmatch(name, pattern) for pattern in IRRELEVANT)


def may_freeze_weights(config: Any) -> bool:
    """Inductor's freezing folds weights into compiled code. On a CPU, `max_autotune` turns it on."""
    from torch._inductor import config as inductor

    options = config.compilation_config.inductor_compile_config
    return bool(inductor.freezing or options.get("freezing") or options.get("max_autotune"))
