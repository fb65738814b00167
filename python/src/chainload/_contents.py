"""What a version holds, for a reader that has loaded none of it yet."""

from collections.abc import Callable, Iterable
from typing import Any

from ._agent import ask
from ._errors import BadRequest, BadSource, NoSuchFile
from ._model import Model
from ._ranges import Range
from ._tensors import LENGTH_BYTES, TensorPlace, places_in
from ._version import is_shard

# The format's own limit.
MAX_HEADER_BYTES = 100_000_000


class Contents:
    def __init__(
        self,
        ref: str,
        socket: str,
        time_left: Callable[[], float | None],
        open_ranges: Callable[[dict[str, list[Range]]], Model],
    ) -> None:
        """This fetches only the manifest."""
        self._ref, self._socket, self._time_left, self._open_ranges = ref, socket, time_left, open_ranges
        listing = self._ask("files", op="files")
        self.sizes: dict[str, int] = {it["path"]: it["size"] for it in listing["files"]}
        self.chunk_bytes: int = listing["chunk_bytes"]

    def tensors(self, shards: Iterable[str] | None = None) -> list[TensorPlace]:
        """By default, those of all safetensors files. It loads only the headers that the manifest lacks."""
        if shards is None:
            shards = filter(is_shard, self.sizes)
        texts = {it: self._ask("file", op="describe", file=it)["header"] for it in shards}
        lengths = self._read({shard: (0, LENGTH_BYTES) for shard, text in texts.items() if text is None})
        ends = {shard: LENGTH_BYTES + int.from_bytes(it, "little") for shard, it in lengths.items()}
        loaded = self._read({shard: (LENGTH_BYTES, end) for shard, end in ends.items()})
        headers = {shard: loaded[shard] if text is None else text.encode() for shard, text in texts.items()}
        return [place for shard, header in headers.items() for place in places_in(shard, header, self._ref)]

    def find(self, names: list[str]) -> list[TensorPlace]:
        found: dict[str, list[TensorPlace]] = {name: [] for name in names}
        for place in self.tensors():
            found.get(place.name, []).append(place)
        for name, places in found.items():
            if not places:
                raise NoSuchFile(f"{self._ref} has no tensor named {name!r}")
            if len(places) > 1:
                advice = "choose one from chainload.list_tensors"
                raise BadRequest(f"{name!r} is in both {places[0].file} and {places[1].file}; {advice}")
        return [place for (place,) in found.values()]

    def _read(self, ranges: dict[str, Range]) -> dict[str, bytes]:
        for shard, (start, end) in ranges.items():
            if not start < end <= min(self.sizes[shard], MAX_HEADER_BYTES):
                raise BadSource(f"{shard} has no safetensors header")
        if not ranges:
            return {}
        with self._open_ranges({shard: [it] for shard, it in ranges.items()}) as part:
            return {shard: bytes(part.read(shard, *it)) for shard, it in ranges.items()}

    def _ask(self, event: str, **request: object) -> dict[str, Any]:
        request["model"] = self._ref
        return ask(
            self._socket, request, event, lambda _, it: it, subject=self._ref, timeout=self._time_left()
        )
