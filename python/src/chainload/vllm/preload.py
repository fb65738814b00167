"""Has the daemons of `vllm preload` check their loads. They load no plug-ins, and engines trust them."""

import multiprocessing
import sys
from importlib import import_module
from typing import Any

from .hooks import replace_everywhere
from .plain_loads import check_plain_loads
from .revision import revision_of
from .unseen import require_seen


def check_preloads() -> None:
    if sys.argv[1:2] == ["preload"] and not multiprocessing.parent_process():
        replace_everywhere(_daemons()._run_daemon, _run_checked)


def _run_checked(*args: Any, **kwargs: Any) -> None:
    """In a new interpreter, where nothing has been replaced."""
    check_plain_loads()
    load = _daemons().WeightCacheDaemon.get_model

    def get_model(daemon: Any) -> Any:
        model, settings = load(daemon), daemon.model_config
        if revision_of(settings.model) and settings.runner_type != "draft":
            require_seen(model, daemon.vllm_config.load_config)
        return model

    _daemons().WeightCacheDaemon.get_model = get_model
    _daemons()._run_daemon(*args, **kwargs)


def _daemons() -> Any:
    try:
        return import_module("vllm.preload.daemon")
    except ModuleNotFoundError:
        return import_module("vllm.model_executor.model_loader.weight_cache.daemon")
