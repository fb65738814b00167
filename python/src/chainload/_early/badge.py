"""A shared mapping of one byte, by which a watcher knows a reader's forks, and hears of its `close`."""

import ctypes
import mmap
import os

CLOSED = b"\1"


class Badge:
    """The `mmap` module would keep a descriptor, and close that number even once it is another file's."""

    def __init__(self, descriptor: int) -> None:
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._libc.mmap.restype = ctypes.c_ssize_t
        how = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor
        self._address = self._libc.mmap(None, ctypes.c_size_t(1), *how, ctypes.c_ssize_t(0))
        if self._address == -1:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    def give_up(self, is_opener: bool) -> None:
        if is_opener:
            ctypes.memmove(self._address, CLOSED, 1)
        self._libc.munmap(ctypes.c_void_p(self._address), ctypes.c_size_t(1))
