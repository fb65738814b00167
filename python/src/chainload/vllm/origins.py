"""Notes which matrices of the checkpoint a load puts in each layer, and how. Importing this imports torch.

An adapter adds to a matrix of the checkpoint, but vLLM adds it to the part of a layer that has its name.
Those agree only if that part is the matrix, unchanged, and no other part is. Models reorder, normalise and
repeat matrices as they load them, each in its own code. So we watch the copies.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import torch
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.utils._mode_utils import no_dispatch
from torch.utils._python_dispatch import TorchDispatchMode

from .audit import COPY, Weights, storages
from .fused import WEIGHTS

aten = torch.ops.aten
KEEP_VALUES = COPY, aten._to_copy, aten.clone, aten._pin_memory
# vLLM has code of its own for each layout of their adapters.
OF_EXPERTS = re.compile(r"\bexperts\.")


class _Piece(NamedTuple):
    matrix: str
    start: int | None
    """Its first item's place in the matrix. None if it has other values or another order."""


class Origins(TorchDispatchMode):  # type: ignore[misc]
    """It watches every load of the model from now on."""

    def __init__(self, model: Any) -> None:
        super().__init__()
        # By layer, and then by the place in its weight.
        self._pieces: defaultdict[Any, dict[int, _Piece]] = defaultdict(dict)
        # Both by storage. Tied layers share one.
        self._layers: WeakKeyDictionary[Any, set[Any]] = WeakKeyDictionary()
        self._sources: WeakKeyDictionary[Any, _Piece] = WeakKeyDictionary()
        load = model.load_weights

        def load_weights(weights: Weights, *args: Any, **kwargs: Any) -> Any:
            for layer in model.modules():
                for name, parameter in layer.named_parameters(recurse=False):
                    self._place(layer, name, parameter)
            with register_module_parameter_registration_hook(self._place), self:
                return load(self._marked(weights), *args, **kwargs)

        model.load_weights = load_weights

    def matrices_in(self, layer: Any) -> list[str]:
        """By the last word of their names, with one entry for each piece, in the layer's order."""
        return [_word(it.matrix) for it in self._in_order(layer)]

    def altered_in(self, layer: Any) -> set[str]:
        """Those of them that have other values there, or another order."""
        starts: defaultdict[str, list[Any]] = defaultdict(list)
        for it in self._in_order(layer):
            starts[it.matrix].append(it.start)
        return {_word(name) for name, own in starts.items() if None in own or own != sorted(own)}

    def repeats_in(self, layer: Any) -> dict[int, int]:
        """For each piece that is there again, where it is first. Both are places in `matrices_in`."""
        pieces = self._in_order(layer)
        return {at: first for at, it in enumerate(pieces) if (first := pieces.index(it)) != at}

    def __torch_dispatch__(self, op: Any, _: object, args: Any = (), kwargs: Any = None) -> Any:
        result = op(*args, **kwargs or {})
        inputs = args[1:] if op.overloadpacket is COPY else args
        pieces = [] if op.is_view else [self._sources[it] for it in storages(inputs) if it in self._sources]
        if pieces:
            matrix, start = pieces[0]
            if start is not None and op.overloadpacket in KEEP_VALUES and _is_in_order(inputs[0]):
                self._note(result, _Piece(matrix, start + inputs[0].storage_offset()))
            else:
                for it in result if isinstance(result, tuple | list) else [result]:
                    self._note(it, _Piece(matrix, None))
        return result

    def _note(self, tensor: Any, piece: _Piece) -> None:
        for storage in storages(tensor):
            if storage not in self._layers:
                self._sources[storage] = piece
            for layer in self._layers.get(storage, ()):
                self._pieces[layer][tensor.storage_offset()] = piece

    def _place(self, layer: Any, name: str, parameter: Any) -> None:
        """A layer that is quantised as it loads gets its memory only then."""
        if name in WEIGHTS and not parameter.is_meta and not torch.nn.parameter.is_lazy(parameter):
            self._layers.setdefault(parameter.untyped_storage(), set()).add(layer)

    def _marked(self, weights: Iterable[tuple[str, Any]]) -> Iterator[tuple[str, Any]]:
        remaining = iter(weights)

        def read() -> tuple[str, Any] | None:
            with no_dispatch():
                return next(remaining, None)

        for name, tensor in iter(read, None):
            matrix, _, kind = name.rpartition(".")
            # Some loaders put many tensors in one buffer.
            self._sources.pop(tensor.untyped_storage(), None)
            if kind in WEIGHTS and not OF_EXPERTS.search(name):
                self._sources[tensor.untyped_storage()] = _Piece(matrix, -tensor.storage_offset())
            yield name, tensor

    def _in_order(self, layer: Any) -> list[_Piece]:
        return [it for _, it in sorted(self._pieces[layer].items())]


def _is_in_order(view: Any) -> bool:
    """A transposed matrix counts, since PEFT transposes the adapter of a layer that is stored so."""
    strides = [stride for size, stride in zip(view.shape, view.stride(), strict=True) if size > 1]
    return 0 not in strides and (len(strides) <= 2 or all(a > b for a, b in pairwise(strides)))


def _word(matrix: str) -> str:
    return matrix.rpartition(".")[2]
