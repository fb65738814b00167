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
import uuid
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path

from .. import _heirs
from .._errors import Error
from .._first_process import become_killable
from .._gate import is_bypassed, may_wait_in
from .._keeper_main import Heirs, is_our_proc, processes, prove, send
from .._memory_file import memory_file
from .._version import Version
from .badge import CLOSED, Badge
from .device import let_go

LOOK_SECONDS = 0.1
# The gate answers all but a late file's `open` in microseconds.
STUCK_LOOKS = 20
# A search for forks reads the mappings of every process.
BETWEEN_SEARCHES_SECONDS = 2
PROGRAM = f"import sys; sys.path.append(sys.argv[1]); from {__name__} import watch; watch(*sys.argv[2:])"


class Watcher:
    """It ends by itself with the reader and its forks, or once they no longer depend on the gate."""

    def __init__(self, version: Version, fifo: int, copy: str, held: list[int]) -> None:
        """`copy` names the FIFO's folder, and so the gate's mount point. It takes over `held`."""
        self._reader, self._held, device = os.getpid(), {it: os.fstat(it) for it in held}, held[:1]
        become_killable()
        # Every fork has this mapping, also a daemon that has left its parent and closed all descriptors.
        self._name = f"chainload-reader-{uuid.uuid4()}"
        with open(memory_file(self._name), "wb") as badge:
            badge.truncate(1)
            # It lasts until `stop`, since an engine may keep only the path, and let the `Model` be collected.
            self._badges = [Badge(badge.fileno())]
            words = [Path(__file__).parents[2], self._reader, version.ref, version._folder, version._socket]
            words += [
                json.dumps([version._part, version._deadline, _heirs.from_now_on(), device]),
                copy,
                *_mounts_of(copy),
            ]
            self._process = subprocess.Popen(
                [sys.executable, "-ISBc", PROGRAM, *map(str, words)],
                stdin=fifo,
                stdout=badge,
                pass_fds=device,
                cwd="/",
                start_new_session=True,
            )

    def stop(self) -> None:
        """This process reads no more. Its forks may."""
        try:
            badge = self._badges.pop()
        except IndexError:
            return
        badge.give_up(is_opener=os.getpid() == self._reader)
        is_last = os.getpid() == self._reader and not _Readers(self._reader, self._name).forks(processes())
        if is_last:
            self._process.kill()
            self._process.wait()
        for descriptor, identity in self._held.items():
            with suppress(OSError):
                # The program may have closed it, and have another file at that number.
                if os.path.samestat(os.fstat(descriptor), identity):
                    if is_last:
                        let_go(descriptor)
                    os.close(descriptor)


class _Readers:
    """The process that opened the version, its forks, and all that those have started."""

    def __init__(self, opener: int, badge: str, heirs: Heirs | None = None) -> None:
        self.opener, self._badge, self._heirs = opener, badge.encode(), heirs
        self._forks, self._due = list[int](), 0.0

    def has_opener(self) -> bool:
        return os.getppid() == self.opener and os.pread(1, 1, 0) != CLOSED

    def nearest_first(self) -> Iterator[int]:
        """A search is slow, and the agent waits only a second for us to say why a dead gate's reader ends."""
        if self.has_opener():
            yield from _family(self.opener)
        yield from self.all()

    def all(self) -> set[int]:
        if time.monotonic() >= self._due or not (self._forks or self.has_opener()):
            # Twice, since a search misses a process that forks and exits meanwhile.
            self._forks = self.forks(processes()) or self.forks(processes())
            self._due = time.monotonic() + BETWEEN_SEARCHES_SECONDS
        return self._families(self._forks)

    def _families(self, forks: list[int]) -> set[int]:
        return {it for pid in forks + [self.opener] * self.has_opener() for it in _family(pid)}

    def forks(self, among: Collection[int]) -> list[int]:
        found = []
        for pid in among:
            with suppress(OSError):
                if pid != self.opener and self._badge in Path(f"/proc/{pid}/maps").read_bytes():
                    found.append(pid)
        if self._heirs and os.pread(1, 1, 0) != CLOSED:
            found += self._heirs.choose(among, [self.opener] * self.has_opener()) - {self.opener}
        return found

    def kill(self, cause: str) -> None:
        words = f"chainload: killed process {self.opener} and its workers: {cause}\n".encode()
        # It comes first, since we end with a container's first process. A stalled log must not hold it up.
        with suppress(OSError):
            if select.select([], [2], [], 0)[1]:
                os.write(2, words[: select.PIPE_BUF])
        for pid, born in sorted(prove(lambda among: self._families(self.forks(among))), reverse=True):
            send(pid, born, signal.SIGKILL)


def watch(pid: str, ref: str, folder: str, socket: str, load: str, copy: str, *devices: str) -> None:
    """Its input is the gate's FIFO, which has a writer while the gate lives. Its output is the badge."""
    gate, (part, deadline, heirs, held), failures = set(map(int, devices)), json.loads(load), list[Error]()
    readers = _Readers(int(pid), os.readlink("/proc/self/fd/1"), Heirs(*heirs))
    version = Version(ref, Path(folder), socket, part)
    version._deadline = deadline
    threading.Thread(target=_await_failure, args=[readers, version, failures], daemon=True).start()
    try:
        _watch_gate(readers, ref, copy, gate, failures)
    finally:
        for device in held:
            let_go(device)


def _watch_gate(readers: _Readers, ref: str, copy: str, gate: set[int], failures: list[Error]) -> None:
    while True:
        has_gate_ended = bool(select.select([0], [], [], LOOK_SECONDS)[0])
        # A gate that has been unmounted lives on for as long as a file is open.
        mounts = _mounts_of(copy)
        if not (readers.has_opener() or readers.all()):
            return
        if is_bypassed(0) and not any(_is_inside(it, gate) for it in readers.nearest_first()):
            return
        if has_gate_ended or not mounts:
            return readers.kill(f"the gate of {ref} is gone, so its files would look absent")
        if failures:
            return readers.kill(f"it waits for a file of {ref} that will not come: {failures[0]}")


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


def _await_failure(readers: _Readers, version: Version, failures: list[Error]) -> None:
    """The program may have begun another attempt. So a failure counts only if we asked while it was stuck."""

    def is_waiting() -> bool:
        time.sleep(LOOK_SECONDS)
        threads = (it for pid in readers.all() for it in _threads(pid))
        return any(may_wait_in(version._folder, it) for it in threads if _may_be_in_fuse(it))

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


def _family(pid: int) -> list[int]:
    children = (int(child) for it in _threads(pid) for child in _read(it / "children").split())
    return [pid, *(it for child in children if child != os.getpid() for it in _family(child))]


def _may_be_in_fuse(thread: Path) -> bool:
    """Some kernels, such as Debian's 5.10, do not name the place where a thread sleeps."""
    if (place := _read(thread / "wchan")).strip("0123456789"):
        return place == "request_wait_answer" or "fuse" in place
    return _read(thread / "stat").rpartition(") ")[2].startswith(("S", "D"))


def _threads(pid: int) -> list[Path]:
    with suppress(OSError):
        return list(Path(f"/proc/{pid}/task").iterdir()) if is_our_proc() else []
    return []


def _read(file: Path) -> str:
    with suppress(OSError):
        return file.read_text(errors="replace")
    return ""
