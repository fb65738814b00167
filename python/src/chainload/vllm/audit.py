"""Proves that a load filled every parameter from the checkpoint. Importing this imports torch and vLLM.

vLLM checks only names, and not even those of its linear layers. A checkpoint without one `k_proj` or one
expert therefore loads, and the engine answers from whatever was in that memory. So we watch the copies.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.utils._mode_utils import no_dispatch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves
from vllm.model_executor.layers.quantization.kv_cache import BaseKVCacheMethod

from .coverage import Coverage
from .missing import refuse_unfilled
from .untouched import stored_buffers

Weights = Iterable[tuple[str, Any]]
COPY, FILL = torch.ops.aten.copy_, torch.ops.aten.fill_


@contextmanager
def audited(model: Any) -> Iterator[None]:
    """Raises `WeightsMissing`, unless the block calls `model.load_weights` and that fills all its state."""
    audit, load = _Audit(model), model.load_weights
    # A layer may have several names, and a load uses only one.
    buffers = {name: id(it) for name, it in stored_buffers(model)}
    filled: set[int] = set()

    def load_weights(weights: Weights) -> Any:
        loaded_names = load(audit.begin(weights))
        filled.update(buffers[it] for it in audit.stored_names.union(loaded_names or ()) if it in buffers)
        return loaded_names

    with (
        patch.object(model, "load_weights", load_weights),
        register_module_parameter_registration_hook(audit.place),
        audit,
    ):
        yield
    refuse_unfilled(audit.unfilled() + sorted(name for name, it in buffers.items() if it not in filled))


def stored_parameters(model: Any) -> Iterator[tuple[Any, str, Any]]:
    """Each layer, name and parameter that a checkpoint must fill. A KV cache's scales have defaults."""
    for layer in model.modules():
        if not isinstance(getattr(layer, "quant_method", None), BaseKVCacheMethod):
            yield from ((layer, name, it) for name, it in layer.named_parameters(recurse=False))


class _Audit(TorchDispatchMode):  # type: ignore[misc]
    def __init__(self, model: Any) -> None:
        super().__init__()
        self.stored_names: set[str] = set()
        self._model = model
        self._layers = {layer: name for name, layer in model.named_modules()}
        # Tied parameters go by one name. A reload hides that they are tied, so this is noted before it.
        names = {id(it): name for name, it in model.named_parameters()}
        self._names = {(layer, name): names[id(it)] for layer, name, it in stored_parameters(model)}
        self._needed_bytes = {"the model": 1}
        self._written: defaultdict[str, Coverage] = defaultdict(Coverage)
        # Storages: the parameters', and those of the checkpoint's tensors and what is made of them.
        self._targets: WeakKeyDictionary[Any, str] = WeakKeyDictionary()
        self._sources: WeakSet[Any] = WeakSet()

    def begin(self, weights: Weights) -> Weights:
        """By now the parameters have the checkpoint's layout, whatever their kernels had made of them."""
        self._needed_bytes = {}
        for layer, name, parameter in stored_parameters(self._model):
            self._needed_bytes[self._name(layer, name)] = _stored_bytes(layer, parameter)
            self.place(layer, name, parameter)
        return self._marked(weights)

    def place(self, layer: Any, name: str, parameter: Any) -> None:
        """A reload fills a new parameter, processes that, and copies the result into the live one."""
        if layer in self._layers and not parameter.is_meta:
            self._targets[parameter.untyped_storage()] = self._name(layer, name)

    def unfilled(self) -> list[str]:
        return [
            name for name, size in self._needed_bytes.items() if self._written[name].written_bytes() < size
        ]

    def __torch_dispatch__(self, op: Any, _: object, args: Any = (), kwargs: Any = None) -> Any:
        result = op(*args, **kwargs or {})
        if op.overloadpacket in (COPY, FILL):
            self._note_write(*args[:2])
        elif not op.is_view and any(it in self._sources for it in storages(args)):
            self._sources.update(it for it in storages(result) if it not in self._targets)
        return result

    def _note_write(self, target: Any, source: Any) -> None:
        # vLLM passes a checkpoint's scalar on as a plain number.
        if not (
            source.untyped_storage() in self._sources if torch.is_tensor(source) else target.numel() == 1
        ):
            return
        if name := self._targets.get(target.untyped_storage()):
            self._written[name].add(target.storage_offset(), target.shape, target.stride(), target.itemsize)
        else:
            self._sources.add(target.untyped_storage())

    def _marked(self, weights: Weights) -> Weights:
        remaining = iter(weights)

        def read() -> tuple[str, Any] | None:
            with no_dispatch():  # Watching how a tensor is read would double the audit's cost.
                return next(remaining, None)

        for name, tensor in iter(read, None):
            self._sources.add(tensor.untyped_storage())
            self.stored_names.add(name)
            yield name, tensor

    def _name(self, layer: Any, name: str) -> str:
        return self._names.get((layer, name)) or f"{self._layers[layer]}.{name}"


def storages(values: Any) -> Iterator[Any]:
    return (
        it.untyped_storage()
        for it in tree_leaves(values)
        if torch.is_tensor(it) and it.layout == torch.strided
    )


def _stored_bytes(layer: Any, parameter: Any) -> int:
    """Its size without padding, which no checkpoint has."""
    items: int = getattr(parameter, "weight_loader_numel", parameter.numel())
    if hasattr(layer, "shard_indices") and hasattr(parameter, "output_dim"):
        items = items * layer.shard_indices.num_org_elements // layer.num_embeddings_per_partition
    return items * int(parameter.itemsize)
