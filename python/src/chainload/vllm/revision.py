"""Makes a version's digest the model's `revision`, so that vLLM's weight cache tells versions apart.

`WeightCacheKey` knows a checkpoint by its shards' headers, which two versions of a model share. So an engine
would take one version's weights from a `vllm preload` that holds another's. The revision is in that key too.
A hook on the key itself would not do: the daemons load no plug-ins, but they are sent the config.
"""

import functools
import os
import re
from pathlib import Path
from typing import Any

from .hooks import require_guards

PREFIX = "chainload-"
# Every path that a reader is given has this in it, and so has every place that such a path leads to.
DIGEST_IN_A_TIER = re.compile(r"/chainload-(?:accel|ram)/.*?([0-9a-f]{64})")


def name_versions_in_configs() -> None:
    from vllm.config import ModelConfig

    original = ModelConfig.__post_init__

    @functools.wraps(original)
    def finish(config: Any, *args: Any, **kwargs: Any) -> None:
        original(config, *args, **kwargs)
        if revision := revision_of(config.model):
            if getattr(config, "hf_config_path", None) not in (None, config.model):
                # vLLM falls back on `revision` for that repository if the hub has not resolved it.
                resolved = getattr(config, "_hf_config_revision", None)
                config._hf_config_revision = resolved or config.revision or "main"
            config.revision = revision
            require_guards()

    ModelConfig.__post_init__ = finish


def revision_of(model: str) -> str | None:
    """Names the versions that a model's files come from, also through links and mounts, if any are ours."""
    paths = [Path(model), *Path(model).glob("*")] if os.path.isdir(model) else [Path(model)]
    mounts = _mounts()
    digests = sorted({it for path in paths if (it := _digest_of(Path(os.path.realpath(path)), mounts))})
    return PREFIX + "-".join(digests) if digests else None


def _digest_of(path: Path, mounts: dict[Path, Path]) -> str | None:
    point = next((it for it in (path, *path.parents) if it in mounts), None)
    origin = mounts[point] / path.relative_to(point) if point else path
    found = DIGEST_IN_A_TIER.search(str(origin)) or DIGEST_IN_A_TIER.search(str(path))
    return found[1] if found else None


def _mounts() -> dict[Path, Path]:
    """What each mount point shows, as a path in its file system."""

    def path(field: bytes) -> Path:
        return Path(os.fsdecode(re.sub(rb"\\([0-7]{3})", lambda it: bytes([int(it[1], 8)]), field)))

    def origin(row: list[bytes]) -> Path:
        """A gate's source is the name of the tier's folder that it stands for."""
        kind, source = row[row.index(b"-") + 1 :][:2]
        return "/chainload-ram" / path(source) if kind == b"fuse.chainload" else path(row[3])

    rows = [line.split(b" ") for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n") if line]
    covered = {(parent, point) for _, parent, _, _, point, *_ in rows}
    return {path(row[4]): origin(row) for row in rows if (row[0], row[4]) not in covered}
