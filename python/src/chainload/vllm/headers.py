"""Gives vLLM each shard's header from the manifest. Opening the shard would hold up its boot."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Any

from .._errors import Error
from .._version import Version
from .hooks import replace_everywhere


def read_headers_early(versions: list[Version]) -> None:
    from vllm.transformers_utils.utils import parse_safetensors_file_metadata as original

    def header(path: str | os.PathLike[str]) -> Any:
        shard = Path(path).resolve()
        for version in versions:
            # vLLM would swallow an error, and guess. Its own reading waits for the file instead.
            with suppress(Error, OSError, ValueError):
                return version.header(str(shard.relative_to(version.path.resolve())))
        return original(path)

    replace_everywhere(original, header)
