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

PREFIX = "chainload-"
# Every path that a reader is given has this in it, and so has every place that such a path leads to.
DIGEST_IN_A_TIER = re.compile(r"/chainload-(?:accel|ram)/.*?([0-9a-f]{64})")


def name_versions_in_configs() -> None:
    from vllm.config import ModelConfig

    original = ModelConfig.__post_init__

    @functools.wraps(original)
    def finish(config: Any, *args: Any, **kwargs: Any) -> None:
        original(config, *args, **kwargs)
        config.revision = revision_of(config.model) or config.revision

    ModelConfig.__post_init__ = finish


def revision_of(model: str) -> str | None:
    """Names the versions that a model's files come from, also through a folder of links, if any are ours."""
    paths = [Path(model), *Path(model).glob("*")] if os.path.isdir(model) else [Path(model)]
    found = (DIGEST_IN_A_TIER.search(os.path.realpath(path)) for path in paths)
    digests = sorted({it[1] for it in found if it})
    return PREFIX + "-".join(digests) if digests else None
