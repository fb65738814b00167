"""How `open`'s arguments become the `part` of a request. `docs/reference/socket-protocol.md` has its form."""

from collections.abc import Iterable, Mapping
from operator import index
from typing import TypedDict

from ._errors import BadRequest
from ._ranges import Range, merged
from ._tensors import TensorPlace


class Part(TypedDict):
    only: list[str]
    ranges: dict[str, list[Range]]


def part_of(only: Iterable[str], tensors: list[TensorPlace], ranges: Mapping[str, Iterable[Range]]) -> Part:
    wanted = {file: [(index(start), index(end)) for start, end in it] for file, it in ranges.items()}
    for tensor in tensors:
        wanted.setdefault(tensor.file, []).append((tensor.start, tensor.end))
    for file, pairs in wanted.items():
        if wrong := [it for it in pairs if not 0 <= it[0] <= it[1]]:
            raise BadRequest(f"{file} has no range {wrong[0]}")
    return {"only": listed(only), "ranges": {file: merged(it) for file, it in wanted.items()}}


def listed(words: Iterable[str]) -> list[str]:
    """A string is one word, and not its letters."""
    return [words] if isinstance(words, str) else list(words)
