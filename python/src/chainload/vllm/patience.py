"""Makes a version that is still arriving look whole to the Python code in this process.

vLLM asks `is_file()` before it reads a shard's header or an optional weights file, and on a "no" it carries
on with a guess. It does so in many places, which change with each release. So we answer for all of them:
`stat` describes a file that has not arrived, and opening one waits. Native code that we miss gets ENOENT.
"""

import builtins
import io
import os
import stat
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from .._version import Version


class Found(NamedTuple):
    version: Version
    name: str


class Awaited:
    """Which paths are files of the versions that this process was started with."""

    def __init__(self, versions: list[Version]) -> None:
        self._files = {
            os.path.join(folder, name): Found(version, name)
            for version in versions
            for folder in (version.path, os.path.realpath(version.path))
            for name in version.names()
        }

    def locate(self, path: object) -> Found | None:
        if not isinstance(path, str | bytes | os.PathLike):
            return None
        folder, name = os.path.split(os.path.abspath(os.fsdecode(path)))
        found = self._files.get(os.path.join(folder, name))
        return found or self._files.get(os.path.join(os.path.realpath(folder), name))


class _Fallback:
    """Stands in for a function of a path. It is not a function itself, so it never turns into a method."""

    def __init__(self, original: Callable[..., Any], awaited: Awaited) -> None:
        self.__wrapped__, self.__name__, self._awaited = original, original.__name__, awaited

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        try:
            return self.__wrapped__(*args, **kwargs)
        except FileNotFoundError:
            path = args[0] if args else kwargs.get("file") or kwargs.get("filename") or kwargs.get("path")
            found = self._awaited.locate(path) if kwargs.get("dir_fd") is None else None
            if not found:
                raise
        return self.handle_missing(found, lambda: self.__wrapped__(*args, **kwargs))

    def handle_missing(self, found: Found, again: Callable[[], Any]) -> Any:
        raise NotImplementedError


class _Open(_Fallback):
    def handle_missing(self, found: Found, again: Callable[[], Any]) -> Any:
        found.version.wait_for(found.name)
        return again()


class _Stat(_Fallback):
    def handle_missing(self, found: Found, again: Callable[[], Any]) -> Any:
        fields = list(os.lstat(found.version.path / found.name))
        fields[stat.ST_MODE], fields[stat.ST_SIZE] = stat.S_IFREG | 0o444, found.version.size(found.name)
        return os.stat_result(fields)


def make_files_wait(awaited: Awaited) -> None:
    import safetensors

    for stand_in in (_Stat(os.stat, awaited), _Open(os.open, awaited)):
        setattr(os, stand_in.__name__, stand_in)
        for abilities in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if stand_in.__wrapped__ in abilities:
                abilities.add(stand_in)
    builtins.open = io.open = _Open(io.open, awaited)
    replace_everywhere(safetensors.safe_open, _Open(safetensors.safe_open, awaited))


def replace_everywhere(original: Any, replacement: Any) -> None:
    """In its own module, and in each that has already imported it by name."""
    name = original.__name__
    for module in list(sys.modules.values()):
        if getattr(module, "__dict__", {}).get(name) is original:
            setattr(module, name, replacement)
