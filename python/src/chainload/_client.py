import os
import re
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Literal

from ._agent import ask
from ._connection import Connection
from ._errors import BadRequest, Error
from ._model import Model
from ._patience import start_for
from ._progress import Progress

DEFAULT_SOCKET = "/run/chainload/agent.sock"


def open(
    ref: str,
    *,
    # With `run --early`, vLLM's first token came after 50 to 52 s instead of 79 to 84. Off, since native code
    # may take a late file for an absent one. Turn it on if Python opens the weights, or waits for them first.
    # See journal/early-start.md.
    early: bool = False,
    socket: str | os.PathLike[str] | None = None,
    tier: Literal["accel", "ram"] = "ram",
    wait_for_room: bool = True,
    timeout: float | None = None,
    on_progress: Callable[[Progress], object] | None = None,
) -> Model:
    """Waits until all of `ref` is verified and in memory, through any absence of the agent, and leases it.

    Args:
        ref: `NAME@DIGEST`, as `chainload publish` or `chainload resolve` prints it. 12 digits will do, if
            they leave no doubt.
        early: Return once every file but the weights is there. The `Model` can wait for those, and
            so does any Python code that opens one. If this process has `multiprocessing` workers
            already, which cannot be made to, it warns and waits for everything.
        socket: The agent's socket; by default `$CHAINLOAD_SOCKET`, or `DEFAULT_SOCKET`.
        tier: The slowest memory tier that will do.
        wait_for_room: Queue if the version does not fit now, instead of raising `NoRoom`.
        timeout: Seconds for the whole load, the wait for the agent included.
        on_progress: Called while waiting. An exception from it cancels the load.

    Raises:
        Error: The model cannot be had; the subclass says why.
    """
    path, began = _socket_path(socket), time.monotonic()
    if "@" not in ref:
        advice = f"use NAME@DIGEST, as chainload.resolve({ref if ':' in ref else 'NAME:TAG'!r}) returns it"
        raise BadRequest(f"{ref!r} names no exact version; {advice}")

    def time_left() -> float | None:
        return timeout and max(timeout - (time.monotonic() - began), 0)

    if re.fullmatch(r".+@[0-9a-fA-F]{12,63}", ref):
        ref = _resolve(ref, path, timeout, on_progress)
    model = ask(
        path,
        {"op": "load", "model": ref, "tier": tier, "no_wait": not wait_for_room, "early": early},
        "ready",
        lambda agent, reply: _take_lease(agent, ref, path, Path(reply["path"]), Path(reply["lease"])),
        subject=ref,
        timeout=time_left(),
        on_progress=on_progress,
    )
    with ExitStack() as on_failure:
        on_failure.callback(model.close)
        if early and start_for(model) and any(map(_has_workers, ["multiprocessing", "multiprocess"])):
            import logging

            cause = "this process has workers already, which would take a late file for an absent one"
            logging.getLogger("chainload").warning("waiting for all the weights of %s: %s", ref, cause)
            model.wait(time_left(), on_progress)
        on_failure.pop_all()
    return model


def resolve(ref: str, *, socket: str | os.PathLike[str] | None = None, timeout: float | None = None) -> str:
    """The exact `NAME@DIGEST` that `NAME:TAG` or a short digest stands for, in the agent's store.

    A tag can move at any moment. So resolve it once, and give the result to every server that must agree.
    """
    return _resolve(ref, _socket_path(socket), timeout, None)


def _resolve(
    ref: str, socket: str, timeout: float | None, on_progress: Callable[[Progress], object] | None
) -> str:
    return ask(
        socket,
        {"op": "resolve", "model": ref} if "@" in ref else {"op": "resolve_tag", "tag": ref},
        "resolved",
        lambda _, reply: str(reply["model"]),
        subject=ref,
        timeout=timeout,
        on_progress=on_progress,
    )


def _has_workers(package: str) -> bool:
    """A fork server counts, since its workers get the environment that it was started with."""
    processes = sys.modules.get(f"{package}.process")
    server = getattr(sys.modules.get(f"{package}.forkserver"), "_forkserver", None)
    return bool(getattr(processes, "active_children", list)() or getattr(server, "_forkserver_pid", None))


def _socket_path(given: str | os.PathLike[str] | None) -> str:
    return os.fspath(given or os.environ.get("CHAINLOAD_SOCKET") or DEFAULT_SOCKET)


def _take_lease(agent: Connection, ref: str, socket: str, path: Path, lock_path: Path) -> Model:
    def confirm() -> None:
        """An answer proves that the same agent has kept the version in place until now."""
        agent.send(op="leased")
        agent.receive("done")

    try:
        model = Model(ref, path, socket, lock_path)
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
