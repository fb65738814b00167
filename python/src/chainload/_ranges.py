"""The bytes that a lease has by range. Their files have holes, which must never read as zeros."""

import ctypes
import errno
import mmap
import os
import threading
import weakref
from bisect import bisect_right
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from ._errors import BadRequest, NotLoaded

Range = tuple[int, int]
"""It leaves out its end."""

# As on x86-64 and Arm. Python's `mmap` lacks them.
PROT_NONE, MAP_FIXED, MAP_NORESERVE = 0, 0x10, 0x4000
MREMAP_MAYMOVE, MREMAP_DONTUNMAP = 1, 4

_libc = ctypes.CDLL(None, use_errno=True)

# Of a process's 65,530 mappings, unless vm.max_map_count says otherwise.
MOST_APART = 16_384
_apart = set[int]()


class Sparse:
    """A file's addresses, of which only the pages of `ranges` are mapped. To touch another is SIGSEGV."""

    def __init__(self, descriptor: int, name: str, ranges: list[Range]) -> None:
        """`ranges` are merged. It keeps no descriptor, since a version may have thousands of files."""
        self._name, self._ranges, self._loans = name, ranges, Loans()
        self.addresses = unreadable(os.fstat(descriptor).st_size)
        pages = ((start - start % mmap.PAGESIZE, end + -end % mmap.PAGESIZE) for start, end in ranges)
        try:
            for start, end in merged(pages):
                _map_at(self.addresses[start:end], descriptor, start)
            # No caller sees these, so they keep the version's bytes.
            self._original = _map_all(descriptor)
            return
        except OSError as error:
            if error.errno != errno.ENOMEM:
                raise
        # Out here no traceback keeps the mappings, of which the process has none to spare.
        del self.addresses
        advice = "ask for fewer and wider ones, or raise vm.max_map_count"
        raise BadRequest(f"the kernel has no room to map {len(ranges)} ranges of {name}; {advice}")

    def read(self, start: int, end: int, is_writable: bool = False) -> memoryview:
        place = bisect_right(self._ranges, start, key=lambda it: it[0])
        if not (place and start <= end <= self._ranges[place - 1][1]):
            raise not_loaded(self._name, start, end)
        lend = partial(self._loans.lend, self.addresses)
        return _own_view(lend, lambda: self._original, start, end, is_writable)


class Whole:
    """A whole file's views share one mapping, which lasts while any of them is kept."""

    def __init__(self) -> None:
        self._state: tuple[Callable[[], Any], Loans] = (lambda: None), Loans()

    def read(self, descriptor: int, start: int, end: int, is_writable: bool) -> memoryview:
        return _own_view(
            partial(self._lend, descriptor), partial(_map_all, descriptor), start, end, is_writable
        )

    def _lend(self, descriptor: int, start: int, end: int) -> memoryview | None:
        reference, loans = self._state
        if (pages := reference()) is None:
            pages, loans = _map_all(descriptor).obj, Loans()
            self._state = weakref.ref(pages), loans
        return loans.lend(memoryview(pages), start, end)


class Loans:
    """Lends each byte of one mapping once, since PyTorch writes even to a view that is read-only."""

    def __init__(self) -> None:
        self._lent, self._turn = list[Range](), threading.Lock()

    def lend(self, addresses: memoryview, start: int, end: int) -> memoryview | None:
        # Nobody waits, since a fork or a signal's handler would do so for ever.
        if not self._turn.acquire(blocking=False):
            return None
        try:
            at = bisect_right(self._lent, start, key=lambda it: it[1])
            if at < len(self._lent) and self._lent[at][0] < end:
                return None
            self._lent.insert(at, (start, end))
            return addresses[start:end]
        finally:
            self._turn.release()


def _own_view(
    lend: Callable[[int, int], memoryview | None],
    original: Callable[[], memoryview],
    start: int,
    end: int,
    is_writable: bool,
) -> memoryview:
    """No other view has its addresses. A writable one prefers a mapping, whose pages go with it."""
    ways: list[Callable[[int, int], memoryview | None]] = [lend, partial(_map_apart, original)]
    for way in reversed(ways) if is_writable else ways:
        if (view := way(start, end)) is not None:
            return view
    return memoryview(bytearray(original()[start:end]))


def _map_apart(original: Callable[[], memoryview], start: int, end: int) -> memoryview | None:
    """Maps these bytes of a mapped file again."""
    if len(_apart) >= MOST_APART:
        return None
    skipped = start % mmap.PAGESIZE
    pages = original()[start - skipped : end]
    try:
        # The kernel chooses the place. One that we named would be unmapped even if the call failed.
        address = _call("mremap", pages, len(pages), MREMAP_MAYMOVE | MREMAP_DONTUNMAP, 0)
    except OSError:
        return None  # Before Linux 5.13, only a descriptor could map a file again.
    _apart.add(address)
    own = (ctypes.c_char * len(pages)).from_address(address)
    weakref.finalize(own, _unmap, address, len(pages)).atexit = False
    return memoryview(own).cast("B")[skipped:]


def _unmap(address: int, size: int) -> None:
    _apart.discard(address)
    _libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(size))


def _map_all(descriptor: int) -> memoryview:
    """`mmap.mmap` would keep a descriptor."""
    return _map_at(unreadable(os.fstat(descriptor).st_size), descriptor, 0)


def _map_at(addresses: memoryview, descriptor: int, offset: int) -> memoryview:
    # Private and writable, as safetensors maps a file: torch has no tensors that are read-only.
    how = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE
    _call("mmap", addresses, *how, descriptor, offset)
    return addresses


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
