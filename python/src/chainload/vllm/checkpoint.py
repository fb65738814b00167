"""What in a version's files rules out loading them into a warm engine."""

import json
from collections.abc import Callable, Iterable
from pathlib import Path

from .._version import Version, is_shard, read_header
from .cache_key import MAX_HASHED_BYTES, may_shape_graphs

INDEX = "model.safetensors.index.json"


def obstacle(version: Version, timeout: float | None) -> str | None:
    """It waits for no file, and without an obstacle nor does `architecture`. `timeout` is for each answer."""
    tensors: dict[str, list[str]] = {}
    for name in version.names():
        is_late = not version.has_arrived(name)
        if not is_shard(name):
            if is_late and may_shape_graphs(name) and version.size(name, timeout) <= MAX_HASHED_BYTES:
                return f"{name} may hold settings, and arrives among them"
        elif not is_late:
            tensors[name] = list(version.header(name))
        elif text := version._header_in_manifest(name, timeout):
            tensors[name] = list(json.loads(text))
        else:
            return f"the manifest lacks the header of {name}"
    if all("/" in name for name in tensors):
        return "they are not safetensors"
    twice = stored_twice(version.path, lambda shard: tensors[shard.name])
    return twice and f"they have {twice}"


def stored_twice(folder: Path, tensors_of: Callable[[Path], Iterable[str]] = read_header) -> str | None:
    """A plain load keeps a tensor's last copy. A reload may not, and then answers wrongly."""
    shards = {it.name for it in folder.glob("[!.]*.safetensors")}
    if (folder / INDEX).exists():
        indexed = set(json.loads((folder / INDEX).read_bytes())["weight_map"].values())
        # vLLM reads no others, unless they are in Mistral's layout.
        shards = {it for it in shards if it in indexed or it.startswith("consolidated")}
    places: dict[str, str] = {}
    for shard in sorted(shards):
        for tensor in tensors_of(folder / shard):
            if tensor != "__metadata__" and places.setdefault(tensor, shard) != shard:
                return f"{tensor} in both {places[tensor]} and {shard}"
    return None
