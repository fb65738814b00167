"""The bytes that a lease has by range. Their files have holes, which must never read as zeros."""

import ctypes
import errno
import mmap
import os
import weakref
from bisect import bisect_right
from collections.abc import Callable, Iterable
from typing import Any

from ._errors import BadRequest, NotLoaded

Range = tuple[int, int]
"""It leaves out its end."""

# As on x86-64 and Arm. Python's `mmap` lacks them.
PROT_NONE, MAP_FIXED, MAP_NORESERVE = 0, 0x10, 0x4000
MREMAP_MAYMOVE, MREMAP_DONTUNMAP = 1, 4

_libc = ctypes.CDLL(None, use_errno=True)


class Sparse:
    """A file's addresses, of which only the pages of `ranges` are mapped. To touch another is SIGSEGV."""

    def __init__(self, descriptor: int, name: str, ranges: list[Range]) -> None:
        """`ranges` are merged. It keeps no descriptor, since a version may have thousands of files."""
        self._name, self._ranges = name, ranges
        self.addresses = unreadable(os.fstat(descriptor).st_size)
        pages = ((start - start % mmap.PAGESIZE, end + -end % mmap.PAGESIZE) for start, end in ranges)
        # Private and writable, as safetensors maps a file: torch has no tensors that are read-only.
        how = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, descriptor
        try:
            for start, end in merged(pages):
                _call("mmap", self.addresses[start:end], *how, start)
            return
        except OSError as error:
            if error.errno != errno.ENOMEM:
                raise
        # Out here no traceback keeps the mappings, of which the process has none to spare.
        del self.addresses
        advice = "ask for fewer and wider ones, or raise vm.max_map_count"
        raise BadRequest(f"the kernel has no room to map {len(ranges)} ranges of {name}; {advice}")

    def read(self, start: int, end: int) -> memoryview:
        place = bisect_right(self._ranges, start, key=lambda it: it[0])
        if not (place and start <= end <= self._ranges[place - 1][1]):
            raise not_loaded(self._name, start, end)
        return self.addresses[start:end]

    def read_apart(self, start: int, end: int) -> memoryview:
        """The same bytes at addresses of their own, so that a write to them reaches no other caller."""
        self.read(start, end)
        return apart(self.addresses, start, end)


class SharedMapping:
    """A process may have only so many mappings, so a file's views share one while any of them is kept.

    No two have a byte in common, since PyTorch writes even to a view that is read-only.
    """

    def __init__(self) -> None:
        self._state: tuple[Callable[[], Any], list[Range]] = (lambda: None), []

    def lend(self, descriptor: int, name: str, start: int, end: int) -> memoryview | None:
        reference, lent = self._state
        if (pages := reference()) is None:
            pages, lent = Sparse(descriptor, name, [(0, os.fstat(descriptor).st_size)]).addresses.obj, []
            self._state = weakref.ref(pages), lent
        at = bisect_right(lent, start, key=lambda it: it[1])
        if at < len(lent) and lent[at][0] < end:
            return None
        lent.insert(at, (start, end))
        return memoryview(pages)[start:end]


def apart(addresses: memoryview, start: int, end: int) -> memoryview:
    """Maps these bytes of a mapped file again."""
    shared, skipped = addresses[start:end], start % mmap.PAGESIZE
    pages = addresses[start - skipped : end]
    try:
        # The kernel chooses the place. One that we named would be unmapped even if the call failed.
        address = _call("mremap", pages, len(pages), MREMAP_MAYMOVE | MREMAP_DONTUNMAP, 0)
    except OSError:
        # Before Linux 5.13, only a descriptor could map a file again.
        return memoryview(bytearray(shared))
    own = (ctypes.c_char * len(pages)).from_address(address)
    unmap = weakref.finalize(own, _libc.munmap, ctypes.c_void_p(address), ctypes.c_size_t(len(pages)))
    unmap.atexit = False
    return memoryview(own).cast("B")[skipped:]


def not_loaded(name: str, start: int, end: int) -> NotLoaded:
    return NotLoaded(f"bytes {start} to {end} of {name} are not among those that were loaded")


def merged(ranges: Iterable[Range], gap: int = 0) -> list[Range]:
    """In order, without empty ones, and joined where at most `gap` bytes lie between."""
    result: list[Range] = []
    for start, end in sorted(it for it in ranges if it[0] < it[1]):
        if result and start <= result[-1][1] + gap:
            result[-1] = result[-1][0], max(end, result[-1][1])
        else:
            result.append((start, end))
    return result


def zeros(size: int) -> memoryview:
    """They take no memory until they are written."""
    return memoryview(mmap.mmap(-1, max(size, 1), mmap.MAP_PRIVATE | MAP_NORESERVE))


def unreadable(size: int) -> memoryview:
    return make_unreadable(zeros(size))


def make_unreadable(addresses: memoryview) -> memoryview:
    _call("mprotect", addresses, PROT_NONE)
    return addresses


def _address_of(memory: memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def _call(name: str, memory: memoryview, *rest: int) -> int:
    function = _libc[name]
    function.restype = ctypes.c_int if name == "mprotect" else ctypes.c_ssize_t
    if (result := int(function(*map(ctypes.c_long, [_address_of(memory), len(memory), *rest])))) == -1:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result
