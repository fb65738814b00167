"""Finds which bytes a rank reads, by having its model load zeros. Importing this imports torch.

Only the model's own code knows which layers, experts and slices are its rank's. The model is not written to.
"""

import gc
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils._mode_utils import no_dispatch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from .._errors import Error
from .._ranges import Range, make_unreadable, zeros
from .._tensors import TensorPlace, as_tensor
from .coverage import spans

# These read nothing of their first argument.
OVERWRITES = torch.ops.aten.copy_, torch.ops.aten.fill_, torch.ops.aten.zero_


class Rehearsal(TorchDispatchMode):  # type: ignore[misc]
    def __init__(self, sizes: dict[str, int], gap: int) -> None:
        """Reads that lie at most `gap` bytes apart may be noted as one."""
        super().__init__()
        self.reads: defaultdict[str, list[Range]] = defaultdict(list)
        self._files, self._gap = {name: zeros(size) for name, size in sizes.items()}, gap
        # Both by the address of the storage.
        self._places: dict[int, TensorPlace] = {}
        self._parameters: dict[int, str] = {}
        self._last_filled = 0
        # The storages that were computed from zeros, and the tensor that each began with.
        self._copies: WeakKeyDictionary[Any, str] = WeakKeyDictionary()

    def stand_in(self, place: TensorPlace) -> Any:
        with no_dispatch():
            tensor = as_tensor(place, self._files[place.file][place.start : place.end], "pt")
        self._places[tensor.data_ptr()] = place
        return tensor

    @contextmanager
    def of(self, model: Any) -> Iterator[None]:
        """Raises if the block does more than fill `model`, which the real load must find as it was."""
        before = _outline(model)
        self._parameters = {_address(it): name for name, it in _state(model) if it.numel()}
        if name := self._parameters.get(0):
            raise Error(f"{name} gets its memory only as it loads, as with --quantization")
        with self:
            yield
        # Some loaders keep a weight until its scale comes, even from one load to the next.
        for addresses in self._files.values():
            make_unreadable(addresses)
        if changed := before ^ _outline(model):
            raise Error(f"its load replaces {min(changed)[0]}")
        if self._copies:
            gc.collect()
        if kept := list(self._copies.values()):
            raise Error(f"its load keeps a copy of {min(kept)}")

    def __torch_dispatch__(self, op: Any, _: object, args: Any = (), kwargs: Any = None) -> Any:
        if op.is_view:
            return op(*args, **kwargs or {})
        fills_model = op.overloadpacket in OVERWRITES and _address(args[0]) in self._parameters
        for tensor in filter(torch.is_tensor, args[1:] if fills_model else tree_leaves((args, kwargs))):
            if place := self._places.get(address := _address(tensor)):
                view = tensor.storage_offset(), tensor.shape, tensor.stride(), tensor.itemsize
                self.reads[place.file] += (
                    (place.start + a, place.start + b) for a, b in spans(*view, self._gap)
                )
            elif address in self._parameters:
                # A loader may look up which rank has an expert, or convert what it has just filled.
                if op._schema.is_mutable or (tensor.numel() > 1 and address != self._last_filled):
                    raise Error(f"its load computes with {self._parameters[address]}")
        if not fills_model:
            result = op(*args, **kwargs or {})
            self._note_copies((args, kwargs), result)
            return result
        self._last_filled = _address(args[0])
        return args[0]

    def _note_copies(self, inputs: Any, outputs: Any) -> None:
        for tensor in filter(torch.is_tensor, tree_leaves(inputs)):
            place = self._places.get(_address(tensor))
            if origin := place.name if place else self._copies.get(tensor.untyped_storage()):
                for it in filter(torch.is_tensor, tree_leaves(outputs)):
                    self._copies[it.untyped_storage()] = origin


def _state(model: Any) -> Iterator[tuple[str, Any]]:
    return chain(model.named_parameters(), model.named_buffers())


def _outline(model: Any) -> set[tuple[str, int, tuple[int, ...]]]:
    return {(name, it.data_ptr(), tuple(it.shape)) for name, it in _state(model)}


def _address(tensor: Any) -> int:
    return int(tensor.untyped_storage().data_ptr())
