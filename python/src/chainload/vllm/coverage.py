"""Which bytes of a parameter have been written. It needs no torch."""

from collections.abc import Sequence


class Coverage:
    """A byte that is written twice counts once, so a repeated tensor cannot stand in for a missing one."""

    def __init__(self) -> None:
        self._runs: list[tuple[int, int]] = []

    def add(self, offset: int, shape: Sequence[int], strides: Sequence[int], item_bytes: int) -> None:
        """Notes a write to a view, whose offset and strides count items."""
        if 0 in shape:
            return
        starts, length = [offset], 1
        for stride, size in sorted(zip(strides, shape, strict=True)):
            if stride == length:
                length *= size
            else:
                starts = [start + index * stride for index in range(size) for start in starts]
        self._runs += ((start * item_bytes, (start + length) * item_bytes) for start in starts)

    def written_bytes(self) -> int:
        total = reached = 0
        for start, end in sorted(self._runs):
            total += max(0, end - max(start, reached))
            reached = max(reached, end)
        return total
