"""What a reader can learn from the gate, the mount that makes `open` wait for a late file.

`docs/reference/socket-protocol.md` describes the attributes and the FIFO.
"""

import errno
import os
import stat
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from ._errors import TimedOut
from ._progress import Progress

VERDICT_ATTRIBUTE = "user.chainload.gate"
LATE_ATTRIBUTE = "user.chainload.late"
AWAITED_ATTRIBUTE = "user.chainload.awaited."
GATED = "ok"
NO_ATTRIBUTE = (errno.ENODATA, errno.ENOTSUP)
SILENT = "the gate does not answer"
# A gate answers in microseconds, unless it has been stopped.
PATIENCE_SECONDS = 5
LEAST_PATIENCE_SECONDS = 0.5

T = TypeVar("T")


def within(timeout: float | None, look: Callable[[], T]) -> T:
    """Raises `TimedOut` if a gate holds `look` up. Nothing interrupts such a call, so a thread makes it."""
    if timeout is None:
        return look()
    answers: list[T] = []
    failures: list[Exception] = []

    def attempt() -> None:
        try:
            answers.append(look())
        except Exception as cause:
            failures.append(cause)

    asking = threading.Thread(target=attempt, daemon=True)
    asking.start()
    # Twice, since a paused process wakes to find the first over.
    asking.join(min(timeout, threading.TIMEOUT_MAX))
    asking.join(LEAST_PATIENCE_SECONDS)
    if answers:
        return answers[0]
    error = TimedOut(f"{SILENT}; has a process called model-gate been stopped?")
    error.last = Progress("connecting", waiting_for="the gate")
    raise failures[0] if failures else error


def verdict(folder: Path, timeout: float | None) -> str | None:
    """`GATED`, or why the gate cannot serve this process; `None` if this process sees no gate there."""
    with suppress(TimedOut):
        seconds = PATIENCE_SECONDS if timeout is None else min(timeout, PATIENCE_SECONDS)
        return within(seconds, lambda: _ask(folder))
    return SILENT


def _ask(folder: Path) -> str | None:
    try:
        return os.getxattr(folder, VERDICT_ATTRIBUTE).decode()
    except OSError as cause:
        return None if cause.errno in (*NO_ATTRIBUTE, errno.ENOENT) else f"the gate has failed: {cause}"


def opens_at_once(file: Path) -> bool:
    """With a gate or without. It is false too for what is no file."""
    try:
        os.getxattr(file, LATE_ATTRIBUTE)
    except OSError as cause:
        return cause.errno in NO_ATTRIBUTE and os.path.isfile(file)
    return False


def may_wait_in(folder: Path, thread: Path) -> bool:
    """Whether the thread with this folder in `/proc` waits in this gate. One that is older does not say."""
    try:
        status, mounts = (thread / "status").read_bytes(), (thread / "mountinfo").read_bytes()
    except OSError:
        return False
    ids = [it for it in status.split(b"\n") if it.startswith((b"Pid:", b"NSpid:"))][-1]
    name = (ids.split()[-1] + b"." + mounts.partition(b" ")[0]).decode()
    with suppress(OSError):
        return os.getxattr(folder, AWAITED_ATTRIBUTE + name) != b"0"
    return True


def is_bypassed(fifo: int) -> bool:
    """Whether no path leads through the gate any more."""
    return bool(os.fstat(fifo).st_mode & stat.S_IXUSR)
