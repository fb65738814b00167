"""A look at a model's files as it is closed, since the agent takes up to a second to notice a write."""

import os
from collections.abc import Callable
from contextlib import closing, suppress

from ._connection import AgentGone, Connection
from ._errors import Error, Spoilt
from ._version import Version

# The modification time of every finished file.
FINISHED_TIME = 946_684_800
# For the agent to hash what was written, or to come back from a restart.
PATIENCE_SECONDS = 10


class LastLook:
    def __init__(self, version: Version) -> None:
        self._version = version
        # As they were at first, so that a deleted one is missed, and a stray one ignored.
        self._names = self._list()

    def take(self, is_spoilt: Callable[[], bool]) -> str | None:
        """Has a running agent look at the files. If one is missing, or its time shows a write, one must.

        The verdict goes to the lease's file, as `is_spoilt` tells. If there is none, this says so.
        """

        def look() -> None:
            if is_spoilt():
                raise Spoilt("its mending is not waited for")

        self._ask_a_running_agent(is_spoilt)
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

    def _ask_a_running_agent(self, is_spoilt: Callable[[], bool]) -> None:
        def give_up() -> None:
            """An agent that is at work reports four times a second."""
            raise AgentGone

        with (
            suppress(AgentGone, Error, OSError),
            closing(Connection(self._version._socket, None, give_up)) as agent,
        ):
            agent.connect()
            agent.send(op="look", model=self._version.ref)
            while not is_spoilt() and agent.receive("progress", "done")["event"] == "progress":
                pass

    def changed_file(self) -> str | None:
        """One that is missing, or whose time shows a write. This asks no agent."""
        names = (self._names or self._list()) if self._has_true_times() else []
        return next(filter(self._seems_changed, names), None)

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
            return int(os.stat(f"{self._version.path}/{name}").st_mtime) != FINISHED_TIME
        except OSError as cause:
            # A reader that has dropped its privileges may no longer be able to tell.
            return isinstance(cause, FileNotFoundError)
