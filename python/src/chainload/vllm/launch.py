"""What `chainload run --follow` or `--adapters` has asked of the `vllm serve` that it started."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from .._errors import Error
from .._version import Version

VARIABLE = "_CHAINLOAD_VLLM"


@dataclass(frozen=True)
class Launch:
    first: Version
    """The version that `run` has leased."""
    tier: Literal["accel", "ram"]
    tag: str
    release: dict[str, str]
    """The `word` that ends `run`'s lease, and the `address` to send it to."""
    poll_seconds: float
    drain_seconds: float
    adapters: list[str]


def is_following() -> bool:
    return VARIABLE in os.environ and read().release is not None


def read() -> Launch:
    if VARIABLE not in os.environ:
        raise Error("it was not started by `chainload run` with that flag")
    given = json.loads(os.environ[VARIABLE])
    first = given["first"]
    given["first"] = Version(first["model"], Path(first["path"]), first["socket"], first.get("part"))
    return Launch(**{name: given[name] for name in Launch.__dataclass_fields__})
