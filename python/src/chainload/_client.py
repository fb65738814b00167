import os
import re
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal

from ._agent import ask
from ._connection import Connection
from ._contents import Contents
from ._early.guard import Guard
from ._errors import BadRequest, Error, ProtocolError
from ._keeper import has_a_part_of
from ._model import Model
from ._part import Part, part_of
from ._progress import Progress
from ._ranges import Range, Sparse
from ._tensors import TensorPlace, check_version

DEFAULT_SOCKET = "/run/chainload/agent.sock"


def open(
    ref: str,
    *,
    # With `run --early`, vLLM's first token came after 50 to 52 s instead of 79 to 84. Off, since the load
    # can then fail after `open` has returned. Turn it on if there is work to do before the weights are read.
    # See journal/early-start.md and journal/python-without-patches.md.
    early: bool = False,
    only: Iterable[str] | None = None,
    tensors: Iterable[str | TensorPlace] | None = None,
    ranges: Mapping[str, Iterable[Range]] | None = None,
    socket: str | os.PathLike[str] | None = None,
    tier: Literal["accel", "ram"] = "ram",
    wait_for_room: bool = True,
    end_if_spoilt: bool = True,
    timeout: float | None = None,
    on_progress: Callable[[Progress], object] | None = None,
    # Other versions, which a `run` holds with some of this one. What can never fit beside them fails.
    _beside: Iterable[str] | None = None,
) -> Model:
    """Waits until `ref` is verified and in memory, through any absence of the agent, and leases it.

    Args:
        ref: `NAME@DIGEST`, as `chainload publish` or `chainload resolve` prints it. 12 digits will do, if
            they leave no doubt.
        early: Return once every file but the weights is there. The `Model` can wait for those, and
            so does any code that is given its `path`.
        only: Load only the files that match these patterns. With this or the next two, `path` has no others.
        tensors: Load these, for `Model.tensor`. Each is a name, or comes from `list_tensors`.
        ranges: Load these bytes of each file, as pairs of start and end, for `Model.read`.
        socket: The agent's socket; by default `$CHAINLOAD_SOCKET`, or `DEFAULT_SOCKET`.
        tier: The slowest memory tier that will do.
        wait_for_room: Queue if the version does not fit now, instead of raising `NoRoom`.
        end_if_spoilt: End this process if a file changes under it. Without that, call `Model.check`.
        timeout: Seconds for the whole load, the wait for the agent included.
        on_progress: Called while waiting. An exception from it cancels the load.

    Raises:
        Error: The model cannot be had; the subclass says why.
    """
    path, time_left = _socket_path(socket), _countdown(timeout)
    ref = _exact(ref, path, timeout, on_progress)
    asked = [tensors] if isinstance(tensors, str) else list(tensors or ())
    places = [it for it in asked if not isinstance(it, str)]
    for place in places:
        check_version(place, ref)
    if names := [it for it in asked if isinstance(it, str)]:
        places += contents_of(ref, path, time_left).find(names)
    is_whole = only is None and tensors is None and ranges is None
    part = None if is_whole else part_of(only or (), places, ranges or {})
    request: dict[str, object] = {"op": "load", "model": ref, "tier": tier} | ({"part": part} if part else {})
    if others := list(_beside or ()):
        request["with"] = others
    if _beside is not None or has_a_part_of(ref, path):
        request["has_lease"] = True

    def load(early: bool, may_queue: bool) -> Model:
        model = ask(
            path,
            request | {"no_wait": not may_queue, "early": early} | ({"knows_gate": True} if early else {}),
            "ready",
            lambda agent, ready: _take_lease(agent, ref, part, path, ready, early, end_if_spoilt, time_left),
            subject=ref,
            timeout=time_left(),
            on_progress=on_progress,
        )
        for place in dict.fromkeys(places):
            model._tensors.setdefault(place.name, []).append(place)
        return model

    model = load(early, wait_for_room)
    if not (early and model._guard and model._guard.is_barred):
        return model
    with model:
        return load(early=False, may_queue=True)


def list_tensors(
    ref: str, *, socket: str | os.PathLike[str] | None = None, timeout: float | None = None
) -> list[TensorPlace]:
    """The tensors of all the version's safetensors files, in the order that they lie in. It loads none."""
    path, time_left = _socket_path(socket), _countdown(timeout)
    return contents_of(_exact(ref, path, timeout, None), path, time_left).tensors()


def contents_of(ref: str, socket: str, time_left: Callable[[], float | None]) -> Contents:
    return Contents(
        ref, socket, time_left, lambda it: open(ref, socket=socket, ranges=it, timeout=time_left())
    )


def resolve(ref: str, *, socket: str | os.PathLike[str] | None = None, timeout: float | None = None) -> str:
    """The exact `NAME@DIGEST` that `NAME:TAG`, a short digest or a published `hf://` URL stands for.

    A tag can move at any moment. So resolve it once, and give the result to every server that must agree.
    """
    return _resolve(ref, _socket_path(socket), timeout, None)


def _countdown(timeout: float | None) -> Callable[[], float | None]:
    began = time.monotonic()
    return lambda: timeout and max(timeout - (time.monotonic() - began), 0)


def _exact(
    ref: str, socket: str, timeout: float | None, on_progress: Callable[[Progress], object] | None
) -> str:
    if "@" not in ref:
        advice = f"use NAME@DIGEST, as chainload.resolve({ref if ':' in ref else 'NAME:TAG'!r}) returns it"
        raise BadRequest(f"{ref!r} names no exact version; {advice}")
    is_short = re.fullmatch(r".+@[0-9a-fA-F]{12,63}", ref)
    return _resolve(ref, socket, timeout, on_progress, for_reader=True) if is_short else ref


def _resolve(
    ref: str,
    socket: str,
    timeout: float | None,
    on_progress: Callable[[Progress], object] | None,
    for_reader: bool = False,
) -> str:
    return ask(
        socket,
        {"op": "resolve", "model": ref, "for_reader": for_reader}
        if "@" in ref and "://" not in ref
        else {"op": "resolve_tag", "tag": ref},
        "resolved",
        lambda _, reply: str(reply["model"]),
        subject=ref,
        timeout=timeout,
        on_progress=on_progress,
    )


def _socket_path(given: str | os.PathLike[str] | None) -> str:
    return os.fspath(given or os.environ.get("CHAINLOAD_SOCKET") or DEFAULT_SOCKET)


def _take_lease(
    agent: Connection,
    ref: str,
    part: Part | None,
    socket: str,
    ready: dict[str, Any],
    early: bool,
    end_if_spoilt: bool,
    time_left: Callable[[], float | None],
) -> Model:
    def confirm() -> None:
        """An answer proves that the same agent has kept the version in place until now."""
        agent.send(op="leased")
        agent.receive("done")

    if part and not ready.get("part"):
        raise ProtocolError(f"the agent at {socket} is older than 0.3.0, and knows no parts")
    lock_path = Path(ready["lease"])
    try:
        model = Model(ref, Path(ready["path"]), socket, lock_path, end_if_spoilt, part, "immutable" in ready)
    except OSError as cause:
        # The lock may rightly be gone if the agent is.
        confirm()
        advice = "the agent's directories must be visible here, at the same paths"
        raise Error(f"cannot lock {lock_path}: {cause.strerror}; {advice}") from cause
    with ExitStack() as on_failure:
        on_failure.callback(model.close)
        for name, ranges in part["ranges"].items() if part else ():
            if ranges:
                with agent.copy_ranges(name, ranges) as descriptor:
                    model._sparse[name] = Sparse(descriptor, name, ranges)
        confirm()
        model._guard = Guard(model, ready, early, time_left())
        on_failure.pop_all()
    return model
