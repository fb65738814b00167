from __future__ import annotations

import os
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

from ._early.guard import Guard
from ._errors import BadRequest, NotLoaded, Spoilt
from ._keeper import Keeper
from ._lock import Lock
from ._part import Part
from ._ranges import Sparse, Whole, not_loaded
from ._tensors import TensorPlace, as_tensor, check_version
from ._version import Version


class Model(Version):
    """One version, kept in memory until it is closed or the process ends.

    The lease is a shared `flock`, so it outlives the agent and needs no renewing. An engine usually keeps
    only the path, so collecting this object does not end it.
    """

    _lock: Lock | None = None
    _guard: Guard | None = None
    _keeper: Keeper | None = None

    def __init__(
        self,
        ref: str,
        path: Path,
        socket: str,
        lock_path: Path,
        end_if_spoilt: bool = True,
        part: Part | None = None,
        is_immutable: bool = False,
    ) -> None:
        super().__init__(ref, path, socket, part)
        self._sparse: dict[str, Sparse] = {}
        self._is_immutable = is_immutable
        self._tensors: dict[str, list[TensorPlace]] = {}
        """Those that `open` was asked for."""
        self._lock = Lock(lock_path)
        try:
            self._keeper = Keeper(
                Version(ref, path, socket, part), lock_path, end_if_spoilt, self._is_immutable
            )
        except BaseException:
            self._lock.close()
            raise

    @property
    def path(self) -> Path:
        """A read-only directory of exactly the version's files. Opening one that has not arrived waits."""
        return self._guard.path() if self._guard else self._folder

    def wait_for(self, name: str, timeout: float | None = None) -> Path:
        """Waits for one file, and returns where it is. Raises `NoSuchFile` if the version has none."""
        super().wait_for(name, timeout)
        return self.path / name

    def read(self, name: str, start: int, end: int) -> memoryview:
        """Bytes of a file in `path`, or of the part's ranges. Any others raise `NotLoaded`."""
        return self._map(name, start, end).toreadonly()

    def tensor(self, which: str | TensorPlace, framework: str = "pt") -> Any:
        """A tensor for PyTorch, or for NumPy with `np`. This needs the `safetensors` package.

        A name stands for the place that `open` was given. Any byte beyond the part raises `NotLoaded`.
        """
        if isinstance(which, str):
            if not (places := self._tensors.get(which)):
                raise NotLoaded(f"{which!r} is not among the tensors that were asked for")
            if len(places) > 1:
                raise BadRequest(f"several pieces of {which!r} were asked for; give the place of one")
            which = places[0]
        check_version(which, self.ref)
        return as_tensor(
            which, self._map(which.file, which.start, which.end, is_writable=framework != "np"), framework
        )

    def tensors(self, framework: str = "pt", timeout: float | None = None) -> Iterator[tuple[str, Any]]:
        """Those that `open` was asked for, and then each one of the files in `path`, as its file lands."""
        for name, places in self._tensors.items():
            yield from ((name, self.tensor(it, framework)) for it in places)
        yield from super().tensors(framework, timeout)

    def _map(self, name: str, start: int, end: int, is_writable: bool = False) -> memoryview:
        if start == end:
            return memoryview(b"")
        if name not in self._names:
            if name not in self._sparse:
                raise not_loaded(name, start, end)
            return self._sparse[name].read(start, end, is_writable)
        if not 0 <= start <= end <= self.size(name):
            raise not_loaded(name, start, end)
        with self.wait_for(name).open("rb") as file:
            whole = self._mapped.setdefault((name, os.fstat(file.fileno()).st_ino), Whole())
            return whole.read(file.fileno(), start, end, is_writable)

    @cached_property
    def _mapped(self) -> dict[tuple[str, int], Whole]:
        return {}

    @cached_property
    def _names(self) -> set[str]:
        return set(self.names())

    def fileno(self) -> int:
        """The lease's descriptor. A process that inherits it shares the lease."""
        if self._lock is None:
            raise ValueError(f"the lease on {self.ref} has ended, or this is a copy")
        return self._lock.fileno()

    def check(self) -> None:
        """Raises `Spoilt` once the agent has found a file changed, rotten or gone under this lease."""
        if self._keeper and (cause := self._keeper.why_spoilt(self.fileno())):
            raise Spoilt(
                f"{self.ref} was spoilt while in use: {cause}; open it again, and the agent mends it"
            )

    def _take_readers_of(self, other: Version) -> None:
        """What was started for `other` is about to read this version. Under `run`, that is every child."""
        keeper = other._keeper if isinstance(other, Model) else None
        self._end_if_spoilt(keeper.since_ticks if keeper else 0)

    def _end_if_spoilt(self, since_ticks: int | None = None) -> None:
        """From now on, as if it had been opened with that."""
        if self._lock and (old := self._keeper):
            self._keeper = Keeper(
                Version(self.ref, self._folder, self._socket, self._part),
                self._lock._path,
                True,
                self._is_immutable,
                since_ticks,
            )
            old.close()

    def close(self) -> None:
        """Ends the lease. Files that are already open or mapped keep their bytes."""
        # In one step, so that only one of several threads gets it.
        lock = vars(self).pop("_lock", None)
        self._sparse = {}  # A mapping would keep an evicted file's memory.
        if self._guard:
            self._guard.close()
        try:
            if keeper := vars(self).pop("_keeper", None):
                keeper.close()
        finally:
            if lock is not None:
                lock.close()

    def __getstate__(self) -> dict[str, object]:
        """A copy, such as a worker is sent, holds no lease and so cannot end one."""
        state: dict[str, object] = vars(self) | {"_lock": None, "_keeper": None, "_sparse": {}}
        state.pop("_mapped", None)
        return state

    def __enter__(self) -> Model:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
