"""Lets the main thread's `open` of a late file wait at the agent's socket, instead of in the gate.

There its signal handlers run, and it hears if the load fails. Anything else is left to the gate.
"""

import functools
import os
import sys
import threading
from contextlib import suppress
from typing import Any

from .._errors import Error, NoSuchFile, WeightsLost
from .._version import Version

_arriving: dict[Version, str] = {}
# A pool's worker, be it a process or a thread, would die of `WeightsLost` and leave its caller waiting.
os.register_at_fork(after_in_child=_arriving.clear)


def wait_before_opening(version: Version) -> None:
    _listen()
    _arriving[version] = f"{version._folder}/"


def forget(version: Version) -> None:
    _arriving.pop(version, None)


@functools.cache
def _listen() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, args: tuple[Any, ...]) -> None:
    if event != "open" or not _arriving or threading.current_thread() is not threading.main_thread():
        return
    path = os.fsdecode(args[0]) if isinstance(args[0], str | bytes | os.PathLike) else ""
    for version, folder in _arriving.copy().items():
        if path.startswith(folder) and os.path.isfile(path):
            try:
                with suppress(NoSuchFile):
                    version.wait_for(path.removeprefix(folder))
            except Error as cause:
                raise WeightsLost(str(cause)) from cause
