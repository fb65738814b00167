"""A process that kills a gated reader if the gate dies, or if it waits there for a load that has failed.

The gate never gives an error, since engines take any error for an absent file. A thread would not do: native
code may hold the interpreter's lock while it waits.
"""

import json
import os
import select
import signal
import stat
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from .._errors import Error
from .._gate import is_bypassed
from .._version import Version

LOOK_SECONDS = 0.1
# The gate answers all but a late file's `open` in microseconds.
STUCK_LOOKS = 20
PROGRAM = f"import sys; sys.path.append(sys.argv[1]); from {__name__} import watch; watch(*sys.argv[2:])"


class Watcher:
    """It ends by itself with the reader, or once the reader no longer depends on the gate."""

    def __init__(self, version: Version, fifo: int, copy: str) -> None:
        """`copy` names the FIFO's folder, and so the gate's mount point."""
        self._reader = os.getpid()
        words = [Path(__file__).parents[2], self._reader, version.ref, version._folder, version._socket]
        self._process = subprocess.Popen(
            [
                sys.executable,
                "-ISBc",
                PROGRAM,
                *map(str, [*words, json.dumps(version._part), copy, *_mounts_of(copy)]),
            ],
            stdin=fifo,
            stdout=subprocess.DEVNULL,
            cwd="/",
            start_new_session=True,
        )

    def stop(self) -> None:
        if os.getpid() == self._reader:
            self._process.kill()
            self._process.wait()


def watch(pid: str, ref: str, folder: str, socket: str, part: str, copy: str, *devices: str) -> None:
    """Standard input is the gate's FIFO, which has a writer for as long as the gate lives."""
    gate = set(map(int, devices))
    reader, version, failures = int(pid), Version(ref, Path(folder), socket, json.loads(part)), list[Error]()
    threading.Thread(target=_await_failure, args=[reader, version, failures], daemon=True).start()
    while True:
        has_gate_ended = bool(select.select([0], [], [], LOOK_SECONDS)[0])
        # A gate that has been unmounted lives on for as long as a file is open.
        mounts = _mounts_of(copy)
        if (
            os.getppid() != reader
            or is_bypassed(0)
            and not any(_is_inside(it, gate) for it in _family(reader))
        ):
            return
        if has_gate_ended or not mounts:
            return _kill(reader, f"the gate of {ref} is gone, so its files would look absent")
        if failures:
            return _kill(reader, f"it waits for a file of {ref} that will not come: {failures[0]}")


def _mounts_of(copy: str) -> set[int]:
    """Their devices."""
    lines = Path("/proc/self/mountinfo").read_bytes().splitlines()
    numbers = [line.split()[2].split(b":") for line in lines if f"/gates/{copy} ".encode() in line]
    return {os.makedev(int(major), int(minor)) for major, minor in numbers}


def _is_inside(pid: int, devices: set[int]) -> bool:
    """Whether it works in a folder of theirs, or has one open. The kernel remembers those of a dead gate."""
    with suppress(OSError):
        for name in ["cwd", *(f"fd/{it}" for it in os.listdir(f"/proc/{pid}/fd"))]:
            with suppress(OSError):
                found = os.stat(f"/proc/{pid}/{name}")
                if found.st_dev in devices and stat.S_ISDIR(found.st_mode):
                    return True
    return False


def _await_failure(reader: int, version: Version, failures: list[Error]) -> None:
    """The program may have begun another attempt. So a failure counts only if we asked while it was stuck."""

    def is_waiting() -> bool:
        time.sleep(LOOK_SECONDS)
        return any(map(_waits_in_fuse, _family(reader)))

    was_stuck = False
    while True:
        try:
            return version.wait()
        except Error as cause:
            if was_stuck and is_waiting():
                return failures.append(cause)
        was_stuck = False
        while not was_stuck:
            was_stuck = all(is_waiting() for _ in range(STUCK_LOOKS))


def _kill(reader: int, cause: str) -> None:
    for pid in _family(reader):
        with suppress(OSError):
            os.kill(pid, signal.SIGKILL)
    print(f"chainload: killed process {reader} and its workers: {cause}", file=sys.stderr)


def _family(pid: int) -> list[int]:
    children = (int(child) for text in _of_threads(pid, "children") for child in text.split())
    return [pid, *(it for child in children if child != os.getpid() for it in _family(child))]


def _waits_in_fuse(pid: int) -> bool:
    return any(place == "request_wait_answer" or "fuse" in place for place in _of_threads(pid, "wchan"))


def _of_threads(pid: int, name: str) -> list[str]:
    texts = []
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                texts.append(Path(f"/proc/{pid}/task/{thread}/{name}").read_text())
    return texts
