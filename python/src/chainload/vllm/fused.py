"""Finds what a checkpoint lacks of the quantised matrices that vLLM fuses into one parameter.

It goes by the tensors' names, so it holds wherever a format puts its padding, and however small a scale is.
It needs no torch.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import product

WEIGHTS = {"weight", "qweight", "weight_packed"}
COMPANION = re.compile(r"qzeros|scales|(weight|input)_(zero_point|(global_)?scale(_2|_inv)?)")
EXPERT = re.compile(r"(.*\bexperts)\.\d+\.(\w+)")
HALVES = {"gate_proj": "up_proj", "up_proj": "gate_proj", "w1": "w3", "w3": "w1"}


class Matrices:
    """Those of a checkpoint, each by the name that its tensors begin with."""

    def __init__(self) -> None:
        self._formats: dict[str, object] = {}
        self._companions: defaultdict[str, set[str]] = defaultdict(set)

    def add(self, tensor: str, dtype: object) -> None:
        matrix, _, kind = tensor.rpartition(".")
        if kind in WEIGHTS:
            self._formats[matrix] = kind, dtype
        elif COMPANION.fullmatch(kind) or (kind in ("bias", "scale") and EXPERT.fullmatch(matrix)):
            self._companions[matrix].add(kind)

    def lacking_companions(self, fusions: Iterable[list[str]]) -> Iterator[str]:
        """Each needs the scales and zero points that another has. A fusion lists the names of its parts."""
        firsts = {part: parts[0] for parts in fusions for part in parts}
        groups: defaultdict[object, dict[str, set[str]]] = defaultdict(dict)
        for matrix, form in self._formats.items():
            parent, _, part = matrix.rpartition(".")
            own = self._companions.get(matrix, set())
            if expert := EXPERT.fullmatch(matrix):
                groups[expert[1], min(part, HALVES.get(part, part)), form][matrix] = own
            elif part in firsts:
                groups[parent, firsts[part], form][matrix] = own
        for group in groups.values():
            kinds = set().union(*group.values())
            yield from (f"{matrix}.{it}" for matrix, own in group.items() for it in sorted(kinds - own))

    def lacking_experts(self, numbers: list[int], are_gated: bool) -> Iterator[str]:
        """Of the layers that store each expert by itself."""
        parts = {(it[1], it[2]) for it in map(EXPERT.fullmatch, [*self._formats, *self._companions]) if it}
        if are_gated:
            parts |= {(layer, HALVES.get(part, part)) for layer, part in parts}
        for (layer, part), number in product(sorted(parts), numbers):
            if (matrix := f"{layer}.{number}.{part}") not in self._formats:
                yield matrix
