"""What vLLM needs besides `chainload._patience`: headers before their files, and native loaders that wait."""

import os
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from .._errors import Error
from .._patience import Awaited, make_files_wait, replace_everywhere

# These open every shard at once, in native code.
NATIVE_LOADERS = [
    "fastsafetensors_weights_iterator",
    "instanttensor_weights_iterator",
    "runai_safetensors_weights_iterator",
]


def load_as_files_land(awaited: Awaited) -> None:
    from vllm.model_executor.model_loader import weight_utils
    from vllm.transformers_utils.utils import parse_safetensors_file_metadata

    def header(path: str | os.PathLike[str]) -> Any:
        # vLLM would swallow an error, and guess. Its own reading waits for the file instead.
        with suppress(Error):
            if found := awaited.locate(path):
                return found.version.header(found.name)
        return parse_safetensors_file_metadata(path)

    def once_all_have_landed(loader: Callable[..., Any]) -> Callable[..., Any]:
        def load(paths: list[str], *args: Any, **kwargs: Any) -> Any:
            for found in filter(None, map(awaited.locate, paths)):
                found.wait()
            return loader(paths, *args, **kwargs)

        return load

    make_files_wait(awaited)
    replace_everywhere(parse_safetensors_file_metadata, header)
    for loader in filter(None, (getattr(weight_utils, name, None) for name in NATIVE_LOADERS)):
        replace_everywhere(loader, once_all_have_landed(loader))
