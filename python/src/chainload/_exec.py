"""Keeps a lease through `os.exec`, even if the new program closes the descriptors that it inherits.

The agent can tie a lease to a process, but then nothing ends it sooner. So we ask for that only on the
way into another program, which will never close the `Model`.
"""

import functools
import os
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from ._agent import ask
from ._connection import Connection
from ._errors import Error

# If the agent is away for longer, the inherited descriptor alone holds the lease.
TIE_SECONDS = 5

_leases: dict[object, tuple[str, str]] = {}


def keep_through_exec(holder: object, ref: str, socket: str) -> None:
    _wrap_exec()
    _leases[holder] = (ref, socket)


def forget(holder: object) -> None:
    _leases.pop(holder, None)


@functools.cache
def _wrap_exec() -> None:
    """The other `os.exec` functions call these two."""

    def tying_first(original: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(original)
        def execute(path: Any, *args: Any, **kwargs: Any) -> Any:
            # `execvp` tries each folder on PATH.
            if isinstance(path, int) or os.access(path, os.X_OK):
                for ref, socket in set(_leases.values()):
                    _tie(ref, socket)
            return original(path, *args, **kwargs)

        if original in os.supports_fd:
            os.supports_fd.add(execute)
        return execute

    os.execv, os.execve = tying_first(os.execv), tying_first(os.execve)


def _tie(ref: str, socket: str) -> None:
    def confirm(agent: Connection, _: object) -> None:
        agent.send(op="leased", whole_process=True)
        agent.receive("done")

    with suppress(Error):
        request = {"op": "load", "model": ref, "early": True}
        ask(socket, request, "ready", confirm, subject=ref, timeout=TIE_SECONDS)
