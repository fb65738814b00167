"""A lease's shared `flock`, which lasts for as long as its file is either open or mapped.

An exec ends the mapping, and a daemon closes every descriptor. So we keep both.
"""

import fcntl
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

BEYOND_SHELL_REDIRECTIONS = 100
PROT_NONE, MAP_PRIVATE = 0, 2


class Lock:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._open()
        self._unmap = _map(self._descriptor)

    def fileno(self) -> int:
        if not self._is_open():
            self._open()
        return self._descriptor

    def close(self) -> None:
        """Unlocking, rather than closing, would also end the lease of a forked child."""
        self._unmap()
        if self._is_open():
            os.close(self._descriptor)

    def _open(self) -> None:
        descriptor = os.open(self._path, os.O_RDONLY)
        try:
            # A launcher may become its engine, so it stays open across exec.
            with suppress(OSError):
                low, descriptor = (
                    descriptor,
                    fcntl.fcntl(descriptor, fcntl.F_DUPFD, BEYOND_SHELL_REDIRECTIONS),
                )
                os.close(low)
            os.set_inheritable(descriptor, True)
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            self._descriptor, self._file = descriptor, os.fstat(descriptor)
        except BaseException:
            os.close(descriptor)
            raise

    def _is_open(self) -> bool:
        """If it has been closed, its number may be another file's."""
        try:
            return os.path.samestat(os.fstat(self._descriptor), self._file)
        except OSError:
            return False


def _map(descriptor: int) -> Callable[[], object]:
    """Returns what undoes it. The `mmap` module refuses an empty file."""
    try:
        from ctypes import CDLL, c_size_t, c_ssize_t, c_void_p

        libc = CDLL(None)
    except (ImportError, OSError):
        return lambda: None
    libc.mmap.restype = c_ssize_t
    address = libc.mmap(None, c_size_t(1), PROT_NONE, MAP_PRIVATE, descriptor, c_ssize_t(0))
    return lambda: address == -1 or libc.munmap(c_void_p(address), c_size_t(1))
