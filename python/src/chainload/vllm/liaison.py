"""A following server's two lines to its agent. Each has a thread, so an absent agent holds up no request."""

import threading
import time
from contextlib import closing, suppress
from typing import Any

from .._agent import ask
from .._client import resolve
from .._connection import AgentGone, Connection
from .._errors import Error
from .launch import Launch

# The agent gives its store 20 s.
RESOLVE_SECONDS = 25
# The agent hangs up after 30 s of silence, and one that has restarted hears of us only with the next report.
BETWEEN_REPORTS_SECONDS = 2
# The agent refuses a long report, and the server would then vanish from `status`.
MOST_NOTE_CHARACTERS = 1000


class Liaison:
    wanted: str
    """Where the tag was last seen."""
    trouble: str | None = None
    """Why it cannot be read now."""

    def __init__(self, launch: Launch) -> None:
        self._launch, self._news = launch, threading.Event()
        self.wanted = launch.first.ref
        self._report: dict[str, str | None] = {"model": self.wanted}
        for work in self._read_tag, self._send_reports:
            threading.Thread(target=work, daemon=True).start()

    def report(self, model: str, before: str | None, note: str | None) -> None:
        """For `chainload status`."""
        note = note and note[:MOST_NOTE_CHARACTERS].encode(errors="replace").decode()
        if (report := {"model": model, "before": before, "note": note}) != self._report:
            self._report = report
            self._news.set()

    def followers(self) -> list[dict[str, Any]]:
        """Those of the fleet, as far as the agent can tell: a replica reports only to its first node."""
        with suppress(Error, OSError):
            socket, request = self._launch.first._socket, dict[str, object](op="status")
            fleet = ask(
                socket, request, "status", lambda _, it: it, subject="status", timeout=RESOLVE_SECONDS
            )
            return [server for node in fleet["nodes"] for server in node.get("servers", [])]
        return []

    def _read_tag(self) -> None:
        tag, socket = self._launch.tag, self._launch.first._socket
        while True:
            try:
                self.wanted, self.trouble = resolve(tag, socket=socket, timeout=RESOLVE_SECONDS), None
            except (Error, OSError) as cause:
                self.trouble = f"cannot read the tag: {cause}"
            time.sleep(self._launch.poll_seconds)

    def _send_reports(self) -> None:
        socket = self._launch.first._socket
        while True:
            with (
                suppress(AgentGone, Error, OSError),
                closing(Connection(socket, None, lambda: None)) as agent,
            ):
                agent.connect()
                while True:
                    self._news.clear()
                    agent.send(op="serving", tag=self._launch.tag, **self._report)
                    agent.receive("done")
                    self._news.wait(BETWEEN_REPORTS_SECONDS)
            time.sleep(BETWEEN_REPORTS_SECONDS)
