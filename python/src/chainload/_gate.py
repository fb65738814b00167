"""What a reader can learn from the gate, the mount that makes `open` wait for a late file.

`docs/socket-protocol.md` describes the attributes and the FIFO.
"""

import errno
import os
import stat
import threading
from pathlib import Path

VERDICT_ATTRIBUTE = "user.chainload.gate"
LATE_ATTRIBUTE = "user.chainload.late"
GATED = "ok"
NO_ATTRIBUTE = (errno.ENODATA, errno.ENOTSUP)
SILENT = "the gate does not answer"
# A gate answers in microseconds, unless it has been stopped.
PATIENCE_SECONDS = 5
LEAST_PATIENCE_SECONDS = 0.5


def verdict(folder: Path, timeout: float | None) -> str | None:
    """`GATED`, or why the gate cannot serve this process; `None` if this process sees no gate there."""
    answers: list[str | None] = []
    asking = threading.Thread(target=lambda: answers.append(_ask(folder)), daemon=True)
    asking.start()
    seconds = PATIENCE_SECONDS if timeout is None else min(timeout, PATIENCE_SECONDS)
    asking.join(max(seconds, LEAST_PATIENCE_SECONDS))
    return answers[0] if answers else SILENT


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


def is_bypassed(fifo: int) -> bool:
    """Whether no path leads through the gate any more."""
    return bool(os.fstat(fifo).st_mode & stat.S_IXUSR)
