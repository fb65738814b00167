"""A look at a model's files as it is closed, since the agent takes up to a second to notice a write."""

import json
import os
import socket
import subprocess
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from ._binary import find_binary
from ._connection import AgentGone, Connection
from ._errors import Error, Spoilt
from ._version import Version

START_OF_1981 = 347_155_200
# A copy from 0.3.0 keeps this time for as long as it is leased.
START_OF_2000 = 946_684_800
# For the agent to hash what was written, or to come back from a restart.
PATIENCE_SECONDS = 10


def file_time(ref: str) -> int:
    """The modification time of a version's files."""
    return START_OF_1981 + (int(ref.rpartition("@")[2][:8], 16) >> 2)


class LastLook:
    def __init__(self, version: Version, lease: Path | None = None, is_immutable: bool = False) -> None:
        self._version, self._lease = version, lease
        # It moves if the agent must lift the flag, as a new one does.
        self._immutable_since = self._change_time() if is_immutable else None
        # As they were at first, so that a deleted one is missed, and a stray one ignored.
        self._names = self._list()

    def take(self, is_spoilt: Callable[[], bool]) -> str | None:
        """Has a running agent look at the files, and else hashes them.

        If one is missing or its time shows a write, and it was not hashed here, an agent must look. Its
        verdict goes to the lease's file, as `is_spoilt` tells. If there is none, this says so.
        """

        def look() -> None:
            if is_spoilt():
                raise Spoilt("its mending is not waited for")

        if self._immutable_since and self._immutable_since == self._change_time():
            return None
        if not self._ask_a_running_agent(is_spoilt) and not is_spoilt():
            found = self._hash()
            if found.get("verdict") == "sound":
                return None
            if found.get("verdict") == "wrong":
                return f"{found['file']} has changed, and no agent could verify it"
        if not is_spoilt() and (name := self.changed_file()):
            try:
                self._version._ask(
                    "ready",
                    name,
                    PATIENCE_SECONDS,
                    look=look,
                    op="load",
                    has_lease=True,
                    part=self._version._part,
                )
            except Error:
                return None if is_spoilt() else f"{name} has changed, and no agent could verify it"
        return None

    def _hash(self) -> dict[str, str]:
        """By the binary, since Python has no BLAKE3. The answer is empty if that is missing, or too old."""
        version = self._version
        leased = {"model": version.ref, "part": version._part, "path": version.path, "lease": self._lease}
        excused = (
            FileNotFoundError,
            PermissionError,
            BlockingIOError,
            ConnectionError,
            ValueError,
            RuntimeError,
        )
        # Unlike a pipe, this raises no SIGPIPE.
        ours, theirs = socket.socketpair()
        with suppress(*excused), ours, theirs:
            ours.setblocking(True)
            theirs.setblocking(True)
            line, variables = theirs.fileno(), os.environ | {"_CHAINLOAD_HASHER": "1"}
            with subprocess.Popen(
                [find_binary()], stdin=line, stdout=line, stderr=subprocess.DEVNULL, env=variables
            ) as hasher:
                theirs.close()
                try:
                    ours.sendall(json.dumps(leased, default=str).encode(), socket.MSG_NOSIGNAL)
                    ours.shutdown(socket.SHUT_WR)
                    with ours.makefile("rb") as lines:
                        return dict(json.loads(lines.readline()))
                finally:
                    hasher.kill()
        return {}

    def _ask_a_running_agent(self, is_spoilt: Callable[[], bool]) -> bool:
        """Returns whether it has looked."""

        def give_up() -> None:
            """An agent that is at work reports four times a second."""
            raise AgentGone

        with (
            suppress(AgentGone, Error, OSError),
            closing(Connection(self._version._socket, None, give_up)) as agent,
        ):
            agent.connect()
            agent.send(op="look", model=self._version.ref)
            while not is_spoilt():
                if agent.receive("progress", "done")["event"] == "done":
                    return True
        return False

    def changed_file(self) -> str | None:
        """One that is missing, or whose time shows a write. This asks no agent."""
        names = (self._names or self._list()) if self._has_true_times() else []
        return next(filter(self._seems_changed, names), None)

    def _change_time(self) -> int | None:
        with suppress(OSError):
            return self._version.path.stat().st_ctime_ns if self._has_true_times() else None
        return None

    def _has_true_times(self) -> bool:
        """A gate's never change."""
        with suppress(OSError):
            link = self._version.path
            while (target := link.readlink()).name == link.name:
                link = link.parent / target
            return "gates" not in target.parts and link.exists()
        return False

    def _list(self) -> list[str]:
        with suppress(Error):
            return self._version.names() if self._has_true_times() else []
        return []

    def _seems_changed(self, name: str) -> bool:
        try:
            time = int(os.stat(f"{self._version.path}/{name}").st_mtime)
            return time not in (file_time(self._version.ref), START_OF_2000)
        except OSError as cause:
            # A reader that has dropped its privileges may no longer be able to tell.
            return isinstance(cause, FileNotFoundError)
