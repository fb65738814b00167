"""Keeps a lease through `os.exec`, even if the new program closes the descriptors that it inherits.

The agent can tie a lease to a process, but then nothing ends it sooner. So we ask for that only on the
way into another program, which will never close the `Model`.
"""

import functools
import os
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from ._agent import ask
from ._connection import Connection
from ._errors import Error
from ._lock import Lock

# If the agent is away for longer, is still checking its files, or cannot see us, a keeper holds the lease.
TIE_SECONDS = 5
# It has the lease's descriptor, and ends when the process does whose `/proc/PID/stat` is its input. A process
# whose first thread has ended looks like a zombie too, but has more threads than that one.
KEEPER = """
import contextlib, os, signal, time
for it in signal.SIGTERM, signal.SIGHUP:
    signal.signal(it, signal.SIG_IGN)
def has_ended():
    fields = os.pread(0, 4096, 0).rpartition(b")")[2].split()
    return (fields[0], fields[17]) == (b"Z", b"1")
if not os.fork():
    with contextlib.suppress(OSError):
        while not has_ended():
            time.sleep(0.2)
"""

_leases: dict[object, tuple[str, str, Lock]] = {}


def keep_through_exec(holder: object, ref: str, socket: str, lock: Lock) -> None:
    _wrap_exec()
    _leases[holder] = (ref, socket, lock)


def forget(holder: object) -> None:
    _leases.pop(holder, None)


@functools.cache
def _wrap_exec() -> None:
    """In `os`, whose other `exec` functions call these two, and wherever they have been imported."""

    def tying_first(original: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(original)
        def execute(path: Any, *args: Any, **kwargs: Any) -> Any:
            # `execvp` tries each folder on PATH.
            if isinstance(path, int) or os.access(path, os.X_OK):
                for lease in list(_leases.values()):
                    _tie(*lease)
            return original(path, *args, **kwargs)

        if original in os.supports_fd:
            os.supports_fd.add(execute)
        return execute

    wrappers = {id(it): tying_first(it) for it in (os.execv, os.execve)}
    for module in list(sys.modules.values()):
        if issubclass(type(module), type(os)) and module is not sys.modules["posix"]:
            # Asking a lazy module itself would load it.
            names = object.__getattribute__(module, "__dict__")
            names.update({name: wrappers[id(it)] for name, it in names.copy().items() if id(it) in wrappers})


def _tie(ref: str, socket: str, lock: Lock) -> None:
    def confirm(agent: Connection, ready: dict[str, Any]) -> bool:
        agent.send(op="leased", whole_process=True)
        agent.receive("done")
        return not ready.get("unseen")

    with suppress(Error):
        request = {"op": "load", "model": ref, "early": True}
        if ask(socket, request, "ready", confirm, subject=ref, timeout=TIE_SECONDS):
            return
    with suppress(OSError), open("/proc/self/stat", "rb") as state:
        subprocess.run(
            [sys.executable, "-ISc", KEEPER],
            stdin=state,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[lock.fileno()],
            cwd="/",
            start_new_session=True,
        )
