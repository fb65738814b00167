"""Chooses how a newly leased version is kept safe to read, by how this process sees its directory."""

import logging
import os
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .._errors import Error
from .._gate import GATED, verdict
from .._version import Version
from .device import UNHELD, hold_device
from .opening import forget, wait_before_opening
from .waiting_path import WaitingPath
from .watcher import Watcher

UNSEEN = "the gate's mount is not visible here; mount the tier with HostToContainer (rslave) propagation"


class Guard:
    is_barred = False
    """A gate that cannot serve this process is in the way, until the version is whole."""
    _watcher: Watcher | None = None
    _why_unheld: str | None = "a frozen program can start no watcher"

    def __init__(self, version: Version, ready: dict[str, Any], early: bool, timeout: float | None) -> None:
        """`ready` is the agent's reply."""
        self._version = version
        if early and timeout is not None:
            version._deadline = time.monotonic() + timeout
        found = self._watch(ready["gate"], timeout) if ready.get("gate") else None
        if ready.get("spread") and found == GATED and self._why_unheld:
            self.close()
            found = f"{UNHELD}{self._why_unheld}; or raise --ram-size until it fits"
        if ready.get("spread") and found != GATED:
            cause = found or ready.get("no_gate") or UNSEEN
            raise Error(f"{version.ref} lies in two tiers, and can be read only through a gate, but {cause}")
        if early and found == GATED and ready.get("arriving") and self._why_unheld:
            found = UNHELD + self._why_unheld
            logging.getLogger("chainload").warning("waiting for all of %s: %s", version.ref, found)
        self.is_barred = found not in (None, GATED)
        self._must_paths_wait = (
            early
            and not (self._watcher or self.is_barred)
            and not all(map(version.has_arrived, version.names()))
        )
        if self._watcher and ready.get("arriving"):
            wait_before_opening(version)

    def path(self) -> Path:
        folder = self._version._folder
        return WaitingPath(self._version, folder) if self._must_paths_wait else folder

    def close(self) -> None:
        forget(self._version)
        if self._watcher:
            self._watcher.stop()

    def __getstate__(self) -> dict[str, object]:
        return vars(self) | {"_watcher": None}

    def _watch(self, fifo_path: str, timeout: float | None) -> str | None:
        """Returns the gate's verdict. The FIFO is opened first, so that no death of the gate goes unseen."""
        with ExitStack() as stack:
            try:
                fifo = os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK)
            except OSError as cause:
                return f"the gate cannot be watched: {cause}"
            stack.callback(os.close, fifo)
            found = verdict(self._version._folder, timeout)
            # A frozen program's `executable` is no Python.
            if found == GATED and sys.executable and not hasattr(sys, "frozen"):
                home = Path(fifo_path).parent
                held = hold_device(fifo, home.with_name("gates") / home.name)
                self._why_unheld, held = (held, []) if isinstance(held, str) else (None, held)
                self._watcher = Watcher(self._version, fifo, home.name, held)
            return found
