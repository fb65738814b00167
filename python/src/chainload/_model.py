from __future__ import annotations

import fcntl
import os
from contextlib import suppress
from pathlib import Path

from ._exec import forget, keep_through_exec
from ._patience import stop_for
from ._version import Version

BEYOND_SHELL_REDIRECTIONS = 100


class Model(Version):
    """One version, kept in memory until it is closed or the process ends.

    The lease is a shared `flock`, so it outlives the agent and needs no renewing. It is a bare descriptor
    on purpose: an engine usually keeps only the path, and collecting this object must not end its lease.
    """

    def __init__(self, ref: str, path: Path, socket: str, lock_path: Path) -> None:
        super().__init__(ref, path, socket)
        self._lock: int | None = os.open(lock_path, os.O_RDONLY)
        try:
            # A launcher may become its engine, so it stays open across exec.
            with suppress(OSError):
                low, self._lock = (
                    self._lock,
                    fcntl.fcntl(self._lock, fcntl.F_DUPFD, BEYOND_SHELL_REDIRECTIONS),
                )
                os.close(low)
            os.set_inheritable(self._lock, True)
            fcntl.flock(self._lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BaseException:
            self.close()
            raise
        keep_through_exec(self, ref, self._socket, self._lock)

    def fileno(self) -> int:
        """The lease's descriptor. A process that inherits it shares the lease."""
        if self._lock is None:
            raise ValueError(f"the lease on {self.ref} has ended")
        return self._lock

    def close(self) -> None:
        """Ends the lease. Files that are already open or mapped keep their bytes."""
        # Unlocking, rather than closing, would also end the lease of a forked child.
        lock, self._lock = self._lock, None
        forget(self)
        stop_for(self)
        if lock is not None:
            os.close(lock)

    def __enter__(self) -> Model:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
