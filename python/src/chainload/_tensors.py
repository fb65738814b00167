"""Where a safetensors tensor lies in its version, and how its bytes become a framework's tensor."""

from __future__ import annotations

import json
from dataclasses import dataclass, field, replace
from typing import Any

from ._errors import BadRequest, BadSource

# A safetensors file begins with its header's length.
LENGTH_BYTES = 8


@dataclass(frozen=True)
class TensorPlace:
    """A tensor, or some rows of one, as bytes of a file."""

    name: str
    dtype: str
    """As safetensors writes it, such as `BF16`."""
    shape: tuple[int, ...]
    file: str
    start: int
    end: int
    _digest: str | None = field(default=None, repr=False, compare=False)
    """Of the version that it was listed from."""

    def rows(self, start: int, stop: int) -> TensorPlace:
        """Some of it along its first dimension."""
        size = self.end - self.start
        if not (self.shape and 0 <= start <= stop <= self.shape[0]) or size % max(self.shape[0], 1):
            raise BadRequest(f"{self.name} has the shape {self.shape}, and no rows from {start} to {stop}")
        row = size // max(self.shape[0], 1)
        shape = (stop - start, *self.shape[1:])
        return replace(self, shape=shape, start=self.start + start * row, end=self.start + stop * row)


def check_version(place: TensorPlace, ref: str) -> None:
    """Even with the same names and shapes, a longer header shifts every tensor."""
    if place._digest not in (None, _digest_of(ref)):
        raise BadRequest(f"this place of {place.name!r} is from another version; list the tensors of {ref}")


def _digest_of(ref: str) -> str:
    return ref.rpartition("@")[2].lower()


def places_in(file: str, header: bytes, ref: str) -> list[TensorPlace]:
    """In the order that they lie in."""
    data, places = LENGTH_BYTES + len(header), []
    try:
        for name, it in json.loads(header).items():
            if name != "__metadata__":
                start, end = it["data_offsets"]
                where = file, data + start, data + end, _digest_of(ref)
                places.append(TensorPlace(name, it["dtype"], tuple(it["shape"]), *where))
    except (AttributeError, LookupError, TypeError, ValueError) as cause:
        raise BadSource(f"{file} has no safetensors header: {cause!r:.200}") from None
    return sorted(places, key=lambda it: it.start)


def as_tensor(place: TensorPlace, memory: memoryview, framework: str) -> Any:
    """With no copy."""
    if framework == "pt":
        import torch
        from safetensors.torch import _TYPES as torch_types

        dtype = torch_types[place.dtype]
        flat = torch.frombuffer(memory, dtype=dtype) if memory else torch.empty(0, dtype=dtype, device="cpu")
        return flat.view(place.shape)
    if framework != "np":
        raise BadRequest(f"the framework must be 'pt' or 'np', and not {framework!r}")
    import numpy
    from safetensors.numpy import _TYPES as numpy_types

    if place.dtype not in numpy_types:
        raise BadRequest(f"{place.name} is in {place.dtype}, which NumPy lacks")
    return numpy.frombuffer(memory.toreadonly(), numpy_types[place.dtype]).reshape(place.shape)
