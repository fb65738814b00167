"""Whether two versions differ in more than a live engine can take in."""

import filecmp

from .._version import Version, is_shard


def differences(old: Version, new: Version) -> list[str]:
    """The files that differ in anything but the values of the weights that vLLM reloads.

    An engine keeps its tokenizer, its settings, the weights in subfolders, and any tensor that the new
    version lacks. Each would make a mix of two versions.
    """

    def is_same(name: str) -> bool:
        if "/" in name or not is_shard(name):
            return filecmp.cmp(old.wait_for(name), new.wait_for(name), shallow=False)
        tensors = _tensors(new, name)
        return tensors is not None and tensors == _tensors(old, name)

    olds, news = set(old.names()), set(new.names())
    return sorted((olds ^ news) | {name for name in olds & news if not is_same(name)})


def _tensors(version: Version, name: str) -> dict[str, object] | None:
    """Each one's type and shape; `None` if the shard is damaged, as when it was published half written."""
    with version.wait_for(name).open("rb") as file:
        data_bytes = version.size(name) - 8 - int.from_bytes(file.read(8), "little")
    if data_bytes < 0:
        return None
    try:
        header = version.header(name)
        header.pop("__metadata__", None)
        if max((it["data_offsets"][1] for it in header.values()), default=0) != data_bytes:
            return None
        return {key: (it["dtype"], it["shape"]) for key, it in header.items()}
    except (ValueError, LookupError, TypeError):
        return None
