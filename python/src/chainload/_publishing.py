"""What a trainer does with a checkpoint. Each call runs the `chainload` command that the wheel carries."""

import logging
import os
import re
import subprocess
from collections.abc import Iterable
from typing import Literal

from . import _errors
from ._binary import find_binary
from ._part import listed
from ._progress import Progress

Place = str | os.PathLike[str]

# The command's own, and those of its libraries.
WARNING = re.compile(r"\s*(warning|error|WARN|ERROR)\b")
# With this set, the command ends its output with `STATUS` and its exit code.
STATUS_VARIABLE, STATUS = "_CHAINLOAD_PRINTS_STATUS", "\nstatus: "
# They would change what a call does, and may have been meant for the `run` that started us.
# Those that narrow its files or nodes are obeyed, or it would do more than it was told.
REQUEST_VARIABLES = {
    f"CHAINLOAD_{it}"
    for it in ["ONLY", "BASE", "UPLOAD", "ALLOW_INCOMPLETE", "BACK", "CANCEL", "DETACH", "TIER"]
}
# By the command's exit code.
ERRORS: dict[int, type[_errors.Error]] = {
    2: _errors.BadRequest,
    65: _errors.BadSource,
    66: _errors.UnknownVersion,
    73: _errors.TooLarge,
    77: _errors.Denied,
    124: _errors.TimedOut,
}


def publish(
    path: Place,
    *,
    name: str,
    store: Place | None = None,
    base: str | None = None,
    upload: bool = False,
    pack: bool = False,
    packs_guarded: bool = False,
    uploads_guarded: bool = False,
    include: Iterable[str] = (),
    exclude: Iterable[str] = (),
    chunk_size: int | str | None = None,
    allow_incomplete: bool = False,
) -> str:
    """Publishes a checkpoint, and returns its `NAME@DIGEST`. The arguments are `chainload publish`'s flags.

    Args:
        path: Its folder, which lies in the store unless `upload` copies it there.
        store: By default `$CHAINLOAD_STORE`.
        base: An earlier version. Nodes that hold it then fetch only the difference.
    """
    flags = {"name": name, "store": store, "base": base, "upload": upload, "pack": pack}
    files = {"include": listed(include), "exclude": listed(exclude), "allow_incomplete": allow_incomplete}
    guards = {"packs_guarded": packs_guarded, "uploads_guarded": uploads_guarded}
    return _run("publish", path, chunk_size=chunk_size, **flags, **files, **guards).split()[-1]


def tag(ref: str, tag: str, *, store: Place | None = None, allow_incomplete: bool = False) -> None:
    """Points a tag, such as `prod`, at a published version. Servers that follow it then swap."""
    _run("tag", ref, tag, store=store, allow_incomplete=allow_incomplete)


def prefetch(
    ref: str,
    *,
    socket: Place | None = None,
    only: Iterable[str] | None = None,
    domains: Iterable[str] | None = None,
    nodes: Iterable[str] | None = None,
    tier: Literal["accel", "ram", "disk"] | None = None,
    lifetime: float | None = None,
    detach: bool = False,
    timeout: float | None = None,
) -> None:
    """Stages a version on the fleet, or on `domains` and `nodes`, and waits for that unless `detach`.

    Times are in seconds. After `TimedOut`, the rollout goes on.
    """
    lists = {"only": only, "domains": domains, "nodes": nodes}
    given = {flag: listed(words) for flag, words in lists.items() if words is not None}
    # With no flag, the command would take all.
    for flags in {"only"}, {"domains", "nodes"}:
        if (named := flags & given.keys()) and not any(given[it] for it in named):
            raise _errors.BadRequest(f"`{min(named)}` is empty, so there is nothing to prefetch")
    _run(
        "prefetch", ref, socket=socket, tier=tier, lifetime=lifetime, detach=detach, timeout=timeout, **given
    )


def _run(verb: str, *words: Place, **flags: object) -> str:
    command = [find_binary(), verb]
    for name, value in flags.items():
        flag = f"--{name.replace('_', '-')}"
        for it in value if isinstance(value, list) else [value]:
            if it is not None and it is not False:
                text = os.fspath(it) if isinstance(it, os.PathLike) else it
                command.append(flag if it is True else f"{flag}={text}")
    variables = {name: value for name, value in os.environ.items() if name not in REQUEST_VARIABLES}
    try:
        result = subprocess.run(
            [*command, "--", *words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            env=variables | {STATUS_VARIABLE: "1"},
        )
    except FileNotFoundError:
        raise _errors.Error("the `chainload` command is not on the PATH; its wheel installs it") from None
    # `returncode` is 0 for any exit if this process ignores SIGCHLD, or reaps its children itself.
    printed, has_status, status = result.stdout.rpartition(STATUS)
    code = int(status) if has_status else result.returncode or None
    if code != 0:
        ending = "gave no exit code; is it from an older release?" if code is None else f"ended with {code}"
        said = result.stderr.strip() if code else ""
        error = ERRORS.get(code or 1, _errors.Error)(said or f"`chainload {verb}` {ending}")
        if isinstance(error, _errors.TimedOut):
            error.last = Progress("loading", waiting_for="the fleet")
        raise error
    for line in result.stderr.splitlines():
        logging.getLogger("chainload").log(logging.WARNING if WARNING.match(line) else logging.INFO, line)
    return printed
