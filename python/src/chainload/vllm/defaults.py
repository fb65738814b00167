"""Notes the parameters that a model gives values as it is built. Importing this imports torch.

A checkpoint need not fill those. Kimi's attention, for one, pads a matrix with rows of zeros.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any
from weakref import WeakValueDictionary

import torch
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.overrides import TorchFunctionMode

SETTERS = (
    torch.Tensor.zero_,
    torch.Tensor.fill_,
    torch.Tensor.copy_,
    torch.Tensor.__setitem__,
    torch.nn.init.constant_,
)


@contextmanager
def noting_defaults() -> Iterator[None]:
    with _Watch() as watch, register_module_parameter_registration_hook(watch.add):
        yield


def has_defaults(parameter: Any) -> bool:
    return hasattr(parameter, "chainload_has_defaults")


class _Watch(TorchFunctionMode):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self._parameters: WeakValueDictionary[int, Any] = WeakValueDictionary()

    def add(self, _layer: Any, _name: str, parameter: Any) -> None:
        self._parameters[id(parameter)] = parameter

    def __torch_function__(self, function: Any, _: object, args: Any = (), kwargs: Any = None) -> Any:
        if function in SETTERS:
            target = args[0] if args else kwargs["tensor"]
            for it in self._parameters.values():
                with suppress(RuntimeError, ValueError):  # Not every kind of tensor has a storage.
                    if it.untyped_storage() is target.untyped_storage():
                        it.chainload_has_defaults = True
        return function(*args, **kwargs or {})
