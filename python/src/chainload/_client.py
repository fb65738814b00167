import os
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import fields, replace
from pathlib import Path
from typing import Literal

from ._connection import AgentGone, Connection, DeadlinePassed
from ._errors import Error, TimedOut
from ._model import Model
from ._progress import Progress

DEFAULT_SOCKET = "/run/chainload/agent.sock"

# An absent agent is tried again after a tenth of the time that it has been absent, within these bounds.
MIN_RETRY_SECONDS = 0.002
MAX_RETRY_SECONDS = 0.05


def open(
    ref: str,
    *,
    socket: str | os.PathLike[str] | None = None,
    tier: Literal["accel", "ram"] = "ram",
    wait_for_room: bool = True,
    timeout: float | None = None,
    on_progress: Callable[[Progress], object] | None = None,
) -> Model:
    """Waits until all of `ref` is verified and in memory, through any absence of the agent, and leases it.

    Args:
        ref: `NAME@DIGEST`, as `chainload publish` or `chainload resolve` prints it.
        socket: The agent's socket; by default `$CHAINLOAD_SOCKET`, or `DEFAULT_SOCKET`.
        tier: The slowest memory tier that will do.
        wait_for_room: Queue if the version does not fit now, instead of raising `NoRoom`.
        timeout: Seconds for the whole load, the wait for the agent included.
        on_progress: Called while waiting. An exception from it cancels the load.

    Raises:
        Error: The model cannot be had; the subclass says why.
    """
    path = os.fspath(socket or os.environ.get("CHAINLOAD_SOCKET") or DEFAULT_SOCKET)
    last, last_heard = Progress("manifest"), time.monotonic()
    deadline = None if timeout is None else last_heard + timeout

    def report(progress: Progress) -> None:
        nonlocal last, last_heard
        last = progress
        if progress.stage != "connecting":
            last_heard = time.monotonic()
        if on_progress:
            on_progress(progress)

    while True:
        try:
            with closing(Connection(path, deadline)) as agent:
                agent.connect()
                agent.send(op="load", model=ref, tier=tier, no_wait=not wait_for_room)
                while (reply := agent.receive("progress", "ready"))["event"] == "progress":
                    report(Progress(**{f.name: reply[f.name] for f in fields(Progress) if f.name in reply}))
                return _take_lease(agent, ref, Path(reply["path"]), Path(reply["lease"]))
        except DeadlinePassed:
            error = TimedOut(f"{ref} was not ready after {timeout} s ({last})")
            error.last = last
            raise error from None
        except AgentGone:
            pass
        report(replace(last, stage="connecting", bytes_per_second=0, waiting_for=f"an agent at {path}"))
        time.sleep(min(max((time.monotonic() - last_heard) / 10, MIN_RETRY_SECONDS), MAX_RETRY_SECONDS))


def _take_lease(agent: Connection, ref: str, path: Path, lock_path: Path) -> Model:
    def confirm() -> None:
        """An answer proves that the same agent has kept the version in place until now."""
        agent.send(op="leased")
        agent.receive("done")

    try:
        model = Model(ref, path, lock_path)
    except OSError as cause:
        # The lock may rightly be gone if the agent is.
        confirm()
        advice = "the agent's directories must be visible here, at the same paths"
        raise Error(f"cannot lock {lock_path}: {cause.strerror}; {advice}") from cause
    with ExitStack() as on_failure:
        on_failure.callback(model.close)
        confirm()
        on_failure.pop_all()
    return model
