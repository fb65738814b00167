"""Gives vLLM each shard's header from the manifest. Opening the shard would hold up its boot."""

import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from .._errors import Error
from .._version import Version


def read_headers_early(versions: list[Version]) -> None:
    from vllm.transformers_utils.utils import parse_safetensors_file_metadata as original

    def header(path: str | os.PathLike[str]) -> Any:
        shard = Path(path).resolve()
        for version in versions:
            # vLLM would swallow an error, and guess. Its own reading waits for the file instead.
            with suppress(Error, OSError, ValueError):
                return version.header(str(shard.relative_to(version.path.resolve())))
        return original(path)

    # In its own module, and in each that has already imported it by name.
    name = original.__name__
    for module in list(sys.modules.values()):
        if getattr(module, "__dict__", {}).get(name) is original:
            setattr(module, name, header)
