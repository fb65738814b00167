"""With no gate, a late file looks absent. So nobody learns a path until the whole version has arrived."""

from __future__ import annotations

import os
from pathlib import Path, PosixPath
from typing import Any

from .._errors import Error, WeightsLost
from .._version import Version

# These concern only the path's own file or folder. Any other, such as `parent`, may lead to the rest.
OWN = {"exists", "is_dir", "is_file", "name", "open", "read_bytes", "read_text", "stat", "suffix"}


class WaitingPath(PosixPath):
    """Joining a name to it costs nothing. Any other use waits, and then goes to an ordinary path."""

    def __new__(cls, version: Version, plain: Path) -> WaitingPath:
        return object.__new__(cls)

    def __init__(self, version: Version, plain: Path) -> None:
        self._version, self._plain = version, plain

    def __getattribute__(self, name: str) -> Any:
        if name in ("_version", "_plain", "__class__", "__fspath__", "joinpath"):
            return object.__getattribute__(self, name)
        _wait_under(self._version, self._plain if name in OWN else self._version._folder)
        return getattr(self._plain, name)

    def joinpath(self, *names: str | os.PathLike[str]) -> WaitingPath:
        return WaitingPath(self._version, self._plain.joinpath(*names))

    __truediv__ = joinpath

    def __fspath__(self) -> str:
        """Whoever has the text can cut it, and look beside the file."""
        _wait_under(self._version, self._version._folder)
        return str(self._plain)

    __str__ = __fspath__

    def __repr__(self) -> str:
        return repr(self._plain)

    def __eq__(self, other: object) -> bool:
        return self._plain == (other._plain if isinstance(other, WaitingPath) else other)

    def __hash__(self) -> int:
        return hash(self._plain)


def _wait_under(version: Version, path: Path) -> None:
    if version._has_been_whole:
        return
    inside = Path(os.path.relpath(path, version._folder))
    try:
        for name in [] if os.path.isfile(path) else version.names():
            if Path(name).is_relative_to(inside) or ".." in inside.parts:
                version.wait_for(name)
    except Error as cause:
        raise WeightsLost(str(cause)) from cause
    version._has_been_whole |= path == version._folder
