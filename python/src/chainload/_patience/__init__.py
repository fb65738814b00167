"""Makes a version that is still arriving look whole to the Python code in a process.

Engines ask whether a weights file exists, and on a "no" they carry on with a guess. They do so in many
places, which change with each release. So we answer for all of them: asking about a file that has not
arrived describes it, and opening one waits. Native code that we miss gets ENOENT.

Under `run --early` there are three ways in, and the first to come does the work: the wheel's
`chainload_early.pth`, the `sitecustomize` that `run` puts on `PYTHONPATH` with its own copy of this code,
and importing the package, as vLLM does for the plug-in. `chainload.open(early=True)` is a fourth.
"""

import json
import os
import threading

from .._version import ARRIVING_VARIABLE, Version, listed_in
from .awaited import Awaited
from .stand_ins import awaited_here, make_files_wait, rebind, replace_everywhere

__all__ = ["Awaited", "make_files_wait", "rebind", "replace_everywhere", "start", "start_for", "stop_for"]

# How `open(early=True)` tells its workers. They are not under `run`, so `inherited()` does not list it.
OPENED_VARIABLE = "CHAINLOAD_OPENED_EARLY"

_opened = dict.fromkeys(listed_in(OPENED_VARIABLE))
# No thread, and no forked child, may go on while another thread has put in only some of the stand-ins.
_changing = threading.RLock()
os.register_at_fork(
    before=_changing.acquire, after_in_parent=_changing.release, after_in_child=_changing.release
)


def start() -> None:
    if awaited_here() is None and (awaited := Awaited([*listed_in(ARRIVING_VARIABLE), *_opened])):
        make_files_wait(awaited)


def start_for(version: Version) -> bool:
    """Returns whether any file is still due."""
    if awaited := Awaited([version]):
        with _changing:
            make_files_wait(awaited)
            _opened[version] = None
            _tell_workers()
    return bool(awaited)


def stop_for(version: Version) -> None:
    with _changing:
        if awaited := awaited_here():
            awaited.versions.pop(version, None)
        if version in _opened:
            del _opened[version]
            _tell_workers()


def _tell_workers() -> None:
    if listed := [{"model": it.ref, "path": str(it.path), "socket": it._socket} for it in list(_opened)]:
        os.environ[OPENED_VARIABLE] = json.dumps(listed)
    else:
        os.environ.pop(OPENED_VARIABLE, None)
