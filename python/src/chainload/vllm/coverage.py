"""Which bytes a tensor's view has, and which of a parameter have been written. It needs no torch."""

from collections.abc import Sequence

from .._ranges import Range, merged


class Coverage:
    """A byte that is written twice counts once, so a repeated tensor cannot stand in for a missing one."""

    def __init__(self) -> None:
        self._runs: list[Range] = []

    def add(self, offset: int, shape: Sequence[int], strides: Sequence[int], item_bytes: int) -> None:
        self._runs += spans(offset, shape, strides, item_bytes)

    def written_bytes(self) -> int:
        return sum(end - start for start, end in merged(self._runs))


def spans(
    offset: int, shape: Sequence[int], strides: Sequence[int], item_bytes: int, gap: int = 0
) -> list[Range]:
    """The bytes of a view, whose offset and strides count items. It may bridge gaps of `gap` bytes."""
    if 0 in shape:
        return []
    starts, length = [offset], 1
    for stride, size in sorted(zip(strides, shape, strict=True)):
        if (stride - length) * item_bytes <= gap:
            length += stride * (size - 1)
        else:
            starts = [start + index * stride for index in range(size) for start in starts]
    return [(start * item_bytes, (start + length) * item_bytes) for start in starts]
