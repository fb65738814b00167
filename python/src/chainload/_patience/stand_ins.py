"""Replacements for each way in which Python code asks about a file, or opens one.

They show the links of a version that is arriving as the plain files that they stand for.
"""

import builtins
import errno
import glob
import io
import os
import pathlib
import posix
import stat
import sys
from abc import ABCMeta
from collections.abc import Callable, Iterator
from contextlib import suppress
from types import ModuleType
from typing import Any

from .._errors import WeightsLost
from .awaited import Awaited, Found, resolve


def awaited_here() -> Awaited | None:
    """Two copies of this code may be in one process, so it is kept on what they share."""
    return getattr(os.stat, "chainload_awaited", None)


def make_files_wait(awaited: Awaited) -> None:
    if (earlier := awaited_here()) is not None:
        earlier.versions.update(awaited.versions)
        return
    stand_ins = (
        *(_Stat(it, awaited) for it in (os.stat, os.lstat)),
        *(_PastLinks(it, awaited) for it in (os.open, os.link)),
        *(_Open(it, awaited) for it in (os.statvfs, os.listxattr, os.getxattr)),
        _Access(os.access, awaited),
        _ReadLink(os.readlink, awaited),
        _List(os.listdir, awaited),
        _Scan(os.scandir, awaited),
    )
    for stand_in in stand_ins:
        setattr(os, stand_in.__name__, stand_in)
        for it in (
            os.supports_dir_fd,
            os.supports_effective_ids,
            os.supports_fd,
            os.supports_follow_symlinks,
        ):
            if stand_in.__wrapped__ in it:
                it.add(stand_in)
    builtins.open = io.open = patient_open = _Open(io.open, awaited)
    io.open_code = patient_open_code = _Open(io.open_code, awaited)
    replacements = {id(it.__wrapped__): it for it in (*stand_ins, patient_open, patient_open_code)}
    # A package's data is read through this, and so natively.
    loader = sys.modules["_frozen_importlib_external"].FileLoader
    get_data = loader.get_data
    loader.get_data = lambda self, path: _Open(get_data.__get__(self), awaited)(path)
    rebind(replacements | {id(io.FileIO): _patient_file_class(io.FileIO, awaited)})
    if accessor := getattr(pathlib, "_NormalAccessor", None):  # Python 3.10 keeps its own.
        accessor.open, accessor.stat = io.open, os.stat
        accessor.listdir, accessor.scandir, accessor.readlink = os.listdir, os.scandir, os.readlink
    if sys.version_info[:2] == (3, 13):  # And so does its globbing.
        globber = getattr(glob, "_StringGlobber", None)
        for name in {"lstat", "scandir"} & set(dir(globber)):
            setattr(globber, name, getattr(os, name))

    def patch(safetensors: ModuleType) -> None:
        replace_everywhere(safetensors.safe_open, _patient_class(safetensors.safe_open, awaited))

    _once_imported("safetensors", patch)
    # A pool's worker passes on only an `Exception`. It dies of any other, and its caller waits for ever.
    for name in "multiprocessing.pool", "multiprocess.pool":
        _once_imported(name, lambda it: vars(it).update(Exception=(Exception, WeightsLost)))


def _once_imported(name: str, then: Callable[[ModuleType], None]) -> None:
    if module := sys.modules.get(name):
        then(module)
    else:
        sys.meta_path.insert(0, _AfterImport(name, then))


def rebind(replacements: dict[int, Any]) -> None:
    """In modules that have imported the originals already, as `tarfile` does `open`, by any name."""
    native = (posix, sys.modules["_io"])
    for module in list(sys.modules.values()):
        if issubclass(type(module), ModuleType) and module not in native:
            # Asking a lazy module itself would load it.
            names = object.__getattribute__(module, "__dict__")
            for name, value in names.copy().items():
                if id(value) in replacements:
                    names[name] = replacements[id(value)]


def replace_everywhere(original: Any, replacement: Any) -> None:
    """In its own module, and in each that has already imported it by name."""
    name = original.__name__
    for module in list(sys.modules.values()):
        if getattr(module, "__dict__", {}).get(name) is original:
            setattr(module, name, replacement)


class _StandIn:
    """Stands in for a function of a path. It is not a function itself, so it never turns into a method."""

    def __init__(self, original: Callable[..., Any], awaited: Awaited) -> None:
        self.__wrapped__, self.chainload_awaited = original, awaited
        self.__name__ = self.__qualname__ = original.__name__
        self.__doc__ = original.__doc__
        self.__module__ = "io" if original in (io.open, io.open_code) else "os"

    def __reduce__(self) -> str:
        """It is pickled by name, as the original is."""
        return self.__name__

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        try:
            return self.__wrapped__(*args, **kwargs)
        except FileNotFoundError:
            pass
        if found := self.locate(args, kwargs):
            return self.handle_missing(found, lambda: self.__wrapped__(*args, **kwargs))
        # It may have arrived since we asked.
        return self.__wrapped__(*args, **kwargs)

    def locate(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Found | None:
        path = _path_in(args, kwargs)
        self.chainload_awaited.wait_for_folder(path or ".", kwargs.get("dir_fd"))
        return self.chainload_awaited.locate(path, kwargs.get("dir_fd"))

    def handle_missing(self, found: Found, again: Callable[[], Any]) -> Any:
        raise NotImplementedError


def _path_in(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    return args[0] if args else kwargs.get("file") or kwargs.get("filename") or kwargs.get("path", ".")


class _Open(_StandIn):
    def handle_missing(self, found: Found, again: Callable[[], Any]) -> Any:
        found.wait()
        return again()


class _PastLinks(_Open):
    """`link`, and `open` with `O_NOFOLLOW`, would stop at a link that we have shown as a file."""

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        flags = args[1] if len(args) > 1 else kwargs.get("flags")
        stops = self.__name__ == "link" or (isinstance(flags, int) and flags & os.O_NOFOLLOW)
        awaited, dir_fd = self.chainload_awaited, kwargs.get("dir_fd", kwargs.get("src_dir_fd"))
        if args and stops and awaited.is_own(args[0], dir_fd) and (found := awaited.locate(args[0], dir_fd)):
            found.wait()
            args = (resolve(args[0], dir_fd), *args[1:])
        return super().__call__(*args, **kwargs)


class _Stat(_StandIn):
    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        seen, path, dir_fd = super().__call__(*args, **kwargs), _path_in(args, kwargs), kwargs.get("dir_fd")
        if stat.S_ISLNK(seen.st_mode) and self.chainload_awaited.is_own(path, dir_fd):
            return _Stat(posix.stat, self.chainload_awaited)(path, dir_fd=dir_fd)
        return seen

    def handle_missing(self, found: Found, again: Callable[[], Any]) -> Any:
        link = posix.lstat(found.version.path / found.name)
        fields = list(link)
        fields[stat.ST_MODE], fields[stat.ST_SIZE] = stat.S_IFREG | 0o444, found.size()
        unnumbered = [
            "atime",
            "mtime",
            "ctime",
            "atime_ns",
            "mtime_ns",
            "ctime_ns",
            "blksize",
            "blocks",
            "rdev",
        ]
        return os.stat_result(fields, {f"st_{it}": getattr(link, f"st_{it}") for it in unnumbered})


class _Access(_StandIn):
    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if self.__wrapped__(*args, **kwargs):
            return True
        if self.locate(args, kwargs):
            return not (args[1] if len(args) > 1 else kwargs["mode"]) & (os.W_OK | os.X_OK)
        return self.__wrapped__(*args, **kwargs)


class _ReadLink(_StandIn):
    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        target, path = self.__wrapped__(*args, **kwargs), _path_in(args, kwargs)
        if self.chainload_awaited.is_own(path, kwargs.get("dir_fd")):
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL), path)
        return target


class _List(_StandIn):
    def __call__(self, path: Any = None) -> Any:
        self.chainload_awaited.wait_for_folder("." if path is None else path)
        return self.__wrapped__(path)


class _Scan(_List):
    def __call__(self, path: Any = None) -> Any:
        return _Entries(
            super().__call__(path), path if isinstance(path, int) else None, self.chainload_awaited
        )


class _Entries:
    """What `os.scandir` returns."""

    def __init__(self, entries: Any, dir_fd: int | None, awaited: Awaited) -> None:
        self._entries, self._dir_fd, self._awaited, self.close = entries, dir_fd, awaited, entries.close

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        entry = next(self._entries)
        is_ours = entry.is_symlink() and self._awaited.locate(entry.path, self._dir_fd)
        return _LinkEntry(entry, self._dir_fd) if is_ours else entry

    def __enter__(self) -> Any:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class _LinkEntry:
    """An `os.DirEntry` that looks at its link through the stand-in for `os.stat`."""

    def __init__(self, entry: Any, dir_fd: int | None) -> None:
        self._entry, self._dir_fd = entry, dir_fd

    # For `isinstance`. The real class cannot be derived from.
    __class__ = os.DirEntry  # type: ignore[assignment]

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_entry"), name)

    def __fspath__(self) -> Any:
        return self._entry.path

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self._entry.path, dir_fd=self._dir_fd, follow_symlinks=follow_symlinks)

    def is_symlink(self) -> bool:
        try:
            return stat.S_ISLNK(self.stat(follow_symlinks=False).st_mode)
        except FileNotFoundError:
            return False

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        try:
            return stat.S_ISREG(self.stat(follow_symlinks=follow_symlinks).st_mode)
        except FileNotFoundError:
            return False


def _patient_file_class(original: Any, awaited: Awaited) -> Any:
    """`io.FileIO`. Programs derive from it, and expect what `open` makes to be one."""

    derived = original.__subclasses__()

    class FileIO(original, metaclass=ABCMeta):  # type: ignore[misc]
        __module__, __qualname__ = "io", "FileIO"

        @classmethod
        def __subclasshook__(cls, it: type) -> Any:
            return issubclass(it, original) if cls is FileIO else NotImplemented

        def __init__(self, *args: Any, **kwargs: Any) -> None:
            # Not `super()`: a class that was derived from the original may call this by name.
            _Open(original.__init__.__get__(self), awaited)(*args, **kwargs)

    for it in derived:
        with suppress(TypeError):  # A native class cannot change.
            it.__bases__ = tuple(FileIO if base is original else base for base in it.__bases__)
    return FileIO


def _patient_class(original: Any, awaited: Awaited) -> Any:
    """A class that opens a file natively. Its stand-in is one too, for `isinstance` and annotations."""
    construct = _Open(original, awaited)

    class Meta(type):
        def __call__(cls, *args: Any, **kwargs: Any) -> Any:
            return construct(*args, **kwargs)

        def __instancecheck__(cls, it: object) -> bool:
            return isinstance(it, original)

    return Meta(original.__name__, (), {"__module__": original.__module__})


class _AfterImport:
    """Calls `then` with a module once it has been imported. Most processes never import it."""

    def __init__(self, name: str, then: Callable[[ModuleType], None]) -> None:
        self._name, self._then = name, then

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> Any:
        if name != self._name:
            return None
        others = (it for it in sys.meta_path if it is not self and hasattr(it, "find_spec"))
        spec: Any = next(filter(None, (it.find_spec(name, path, target) for it in others)), None)
        if spec and spec.loader:
            spec.loader = _Loader(spec.loader, self._then)
        return spec


class _Loader:
    def __init__(self, loader: Any, then: Callable[[ModuleType], None]) -> None:
        self._loader, self._then = loader, then

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_loader"), name)

    def exec_module(self, module: ModuleType) -> None:
        self._loader.exec_module(module)
        self._then(module)
