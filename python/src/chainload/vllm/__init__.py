"""A vLLM plug-in for `chainload run --early`. In any other process it does nothing."""

import functools
import logging
import os
import sys
from collections.abc import Callable
from typing import Any

from .._version import inherited
from .cache_key import share_between_versions
from .patience import Awaited, make_files_wait, replace_everywhere

# These open every shard at once, in native code.
NATIVE_LOADERS = [
    "fastsafetensors_weights_iterator",
    "instanttensor_weights_iterator",
    "runai_safetensors_weights_iterator",
]

log = logging.getLogger("vllm.chainload")


@functools.cache
def register() -> None:
    """vLLM calls this in each of its processes, before it looks at the model."""
    versions = inherited()
    if not versions:
        return
    try:
        share_between_versions(versions[0])
        if not all(version.has_arrived(name) for version in versions for name in version.names()):
            _load_as_files_land(Awaited(versions))
        else:
            log.info("Chainload: the weights have arrived already")
    except (ImportError, AttributeError) as error:
        log.warning(
            "Chainload does not know this vLLM or Python (%s), so it waits for all the weights", error
        )
        for version in versions:
            version.wait()


def _load_as_files_land(awaited: Awaited) -> None:
    from vllm.model_executor.model_loader import weight_utils
    from vllm.transformers_utils.utils import parse_safetensors_file_metadata

    if sys.version_info < (3, 11):
        raise ImportError("before Python 3.11, pathlib keeps its own os.stat")

    def header(path: str | os.PathLike[str]) -> Any:
        found = awaited.locate(path)
        return found.version.header(found.name) if found else parse_safetensors_file_metadata(path)

    def once_all_have_landed(loader: Callable[..., Any]) -> Callable[..., Any]:
        def load(paths: list[str], *args: Any, **kwargs: Any) -> Any:
            for found in filter(None, map(awaited.locate, paths)):
                found.version.wait_for(found.name)
            return loader(paths, *args, **kwargs)

        return load

    make_files_wait(awaited)
    replace_everywhere(parse_safetensors_file_metadata, header)
    for loader in filter(None, (getattr(weight_utils, name, None) for name in NATIVE_LOADERS)):
        replace_everywhere(loader, once_all_have_landed(loader))
    log.info("Chainload: starting before the weights have arrived")
