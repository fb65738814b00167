from __future__ import annotations

from pathlib import Path

from ._early.guard import Guard
from ._errors import Spoilt
from ._keeper import Keeper
from ._lock import Lock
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
        self, ref: str, path: Path, socket: str, lock_path: Path, end_if_spoilt: bool = True
    ) -> None:
        super().__init__(ref, path, socket)
        self._lock = Lock(lock_path)
        try:
            self._keeper = Keeper(Version(ref, path, socket), lock_path, end_if_spoilt)
        except BaseException:
            self._lock.close()
            raise

    @property
    def path(self) -> Path:
        """A read-only directory of exactly the version's files. Opening one that has not arrived waits."""
        return self._guard.path() if self._guard else self._folder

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

    def _end_if_spoilt(self) -> None:
        """From now on, as if it had been opened with that."""
        if self._lock and (old := self._keeper):
            self._keeper = Keeper(Version(self.ref, self._folder, self._socket), self._lock._path, True)
            old.close()

    def close(self) -> None:
        """Ends the lease. Files that are already open or mapped keep their bytes."""
        # In one step, so that only one of several threads gets it.
        lock = vars(self).pop("_lock", None)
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
        return vars(self) | {"_lock": None, "_keeper": None}

    def __enter__(self) -> Model:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
