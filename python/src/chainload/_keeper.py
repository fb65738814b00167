"""An idle process for each open model, which needs neither the agent nor a thread of the reader's.

It holds the lease until the model is closed or this process ends, whatever that execs or closes. If the
model's files prove spoilt, it ends this process and all that it has started since: SIGTERM, and SIGKILL
10 s later.
"""

import atexit
import fcntl
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

from . import _heirs, _keeper_main
from ._first_process import become_killable
from ._keeper_main import ASTRAY, CLOSED, EXITING, is_our_proc, leads_astray, send, start_time, why_spoilt
from ._last_look import LastLook
from ._version import Version

SPOILT_CODE = 65
DOOMED = "error: a model was spoilt while this process used it"
# A keeper answers at once, unless the machine is starved.
PATIENCE_SECONDS = 5

_open: set["Keeper"] = set()
_is_doomed = False
_hears_of_exec = False
_finalised_worker = 0
_has_looked_last = 0
_plain_exit = os._exit


class Keeper:
    def __init__(
        self,
        version: Version,
        lease: Path,
        end_if_spoilt: bool,
        is_immutable: bool,
        since_ticks: int | None = None,
    ) -> None:
        self.since_ticks = _heirs.from_now_on()[1] if since_ticks is None else since_ticks
        """What the opener has started since then counts as a reader."""
        self._ref, self._lease, self._ends_us = version.ref, lease, end_if_spoilt
        self._last_look = LastLook(version, lease, is_immutable) if end_if_spoilt else None
        self._path, self._opener = str(version.path), os.getpid()
        leads_astray(self._path)  # Learns where it leads.
        if end_if_spoilt:
            become_killable()
            _look_before_a_worker_exits()
            if os._exit is _plain_exit:
                os._exit = _look_and_exit
        self._process: _Process | None = None
        self.start()
        self.part_of = (version.ref, version._socket) if version._part else None
        _open.add(self)

    def start(self) -> None:
        """For this process, unless it has one."""
        if self._process and self._process.reader == os.getpid():
            return
        try:
            self._process = _Process(
                self._lease,
                self._path,
                _heirs.from_now_on()[0],
                self.since_ticks,
                os.getpid() != self._opener,
                self._ref if self._ends_us else "",
            )
        except _CannotStart as cause:
            import logging

            loss = "nothing will end this process if its files are spoilt, so call check()"
            logging.getLogger("chainload").warning("%s has no keeper (%s): %s", self._ref, cause, loss)

    def why_spoilt(self, lease: int) -> str | None:
        """`lease` is a descriptor of the lease's file."""
        global _is_doomed
        cause = why_spoilt(lease, self._path)
        _is_doomed |= self._ends_us and cause is not None
        return cause

    def close(self) -> None:
        """A fork leaves its parent's keeper alone."""
        _open.discard(self)
        try:
            is_unverified = self._look_last()
        finally:
            self._is_spoilt()
            if self._process and self._process.reader == os.getpid():
                self._process.dismiss()
        if is_unverified:
            # It may have copied wrong bytes, and its keeper knows nothing of that.
            os.kill(os.getpid(), signal.SIGTERM)

    def _look_last(self) -> bool:
        """Returns whether a file has changed with no agent to judge it."""
        global _is_doomed
        if not self._last_look:
            return False
        # The path comes first, since the agent mends it when it is asked.
        if cause := ASTRAY if self._cause() == ASTRAY else self._last_look.take(self._is_spoilt):
            _is_doomed = True
            with suppress(Exception):
                print(f"error: {self._ref} was spoilt while in use: {cause}", file=sys.stderr, flush=True)
        return cause is not None

    def _is_spoilt(self) -> bool:
        return self._cause() is not None

    def _cause(self) -> str | None:
        """If there is one, this process can no longer succeed."""
        with suppress(FileNotFoundError, PermissionError), open(self._lease, "rb") as lease:
            return self.why_spoilt(lease.fileno())
        return None


class _CannotStart(Exception):
    pass


class _Process:
    def __init__(self, lease_path: Path, *words: object) -> None:
        python, self.reader = _find_python(), os.getpid()
        try:
            ours, theirs = socket.socketpair()
            with ours, theirs, open("/proc/self/stat", "rb") as state, open(lease_path, "rb") as lease:
                fcntl.flock(lease, fcntl.LOCK_SH | fcntl.LOCK_NB)
                shared = [state.fileno(), lease.fileno()]
                subprocess.run(
                    [python, "-IS", _keeper_main.__file__, *map(str, [self.reader, *shared, *words])],
                    stdin=theirs.fileno(),
                    stdout=subprocess.DEVNULL,
                    pass_fds=shared,
                    cwd="/",
                    start_new_session=True,
                    check=True,
                )
                self._pid = int(ours.recv(16, socket.MSG_DONTWAIT))
                self._started, self._socket = start_time(self._pid), os.fstat(ours.fileno())
                self._line = ours.detach()
        except (OSError, subprocess.CalledProcessError) as cause:
            if getattr(cause, "errno", 0) is None:
                raise  # A signal's handler did.
            raise _CannotStart(getattr(cause, "strerror", "it failed")) from cause

    def dismiss(self) -> None:
        """Returns once it has given up its lock."""
        answer = self.say(CLOSED)
        if answer is None:
            self._kill()
        elif not answer:
            # If we are process 1, every orphan is ours.
            with suppress(ChildProcessError):
                os.waitpid(self._pid, 0)

    def say(self, word: bytes) -> bytes | None:
        """Its answer is empty unless it stays. A daemon has closed the line, and gets none."""
        try:
            is_open = os.path.samestat(os.fstat(self._line), self._socket)
        except OSError:
            return None
        if is_open:
            line = socket.socket(fileno=self._line)
            try:
                with suppress(ConnectionError, TimeoutError):
                    line.settimeout(PATIENCE_SECONDS)
                    line.send(word, socket.MSG_NOSIGNAL)
                    return line.recv(1)
            finally:
                if word != CLOSED:
                    line.detach()
                line.close()
        return None

    def _kill(self) -> None:
        if is_our_proc() and send(self._pid, self._started, signal.SIGKILL):
            while start_time(self._pid) == self._started:
                time.sleep(0.001)


def _find_python() -> str:
    """In a program that embeds Python, `sys.executable` is that program itself."""
    if os.path.basename(sys.executable or "").startswith(("python", "pypy")):
        return sys.executable
    installed = f"{sys.base_exec_prefix}/bin/python{sys.version_info.major}.{sys.version_info.minor}"
    if not os.access(installed, os.X_OK):
        raise _CannotStart("there is no Python to run it")
    return installed


def has_a_part_of(ref: str, socket_path: str) -> bool:
    """Whether this process has a lease on a part of the version, be that taken or inherited."""
    keepers = list(_open)
    if any(keeper.part_of == (ref, os.path.abspath(socket_path)) for keeper in keepers):
        return True
    pattern, taken = f"{ref.rpartition('@')[2]}-*/lease-*", {keeper._lease.name for keeper in keepers}
    for number in os.listdir("/proc/self/fd") if os.access("/proc/self/fd", os.R_OK) else ():
        with suppress(FileNotFoundError, PermissionError):
            file, locks = Path("/proc/self/fd", number).readlink(), Path("/proc/self/fdinfo", number)
            if file.match(pattern) and file.name not in taken and "FLOCK" in locks.read_text():
                return True
    return False


@atexit.register
def _fail_if_spoilt() -> None:
    """The process may have handled SIGTERM, or have ended before its keeper looked."""
    global _has_looked_last
    for keeper in list(_open):
        # While its children still show whose they are.
        if keeper._process and keeper._process.reader == os.getpid() and _heirs.have_children():
            with suppress(SystemExit):
                if not keeper._is_spoilt():
                    keeper._process.say(EXITING)
        # The keeper's SIGTERM may come meanwhile, and its handler raise.
        with suppress(SystemExit):
            keeper._look_last()
        keeper._is_spoilt()
    _has_looked_last = os.getpid()
    if _is_doomed:
        with suppress(Exception):
            sys.stdout.flush()
            print(DOOMED, file=sys.stderr, flush=True)
        os._exit(SPOILT_CODE)


def _look_and_exit(status: int) -> NoReturn:
    """Stands in for `os._exit`, which runs no handler. It never raises.

    A fork does not look at what it has inherited, since a server may fork for each request.
    """
    try:
        if status == 0 and _has_looked_last != os.getpid():
            for keeper in [it for it in list(_open) if it._ends_us and it._opener == os.getpid()]:
                # A signal's handler may raise meanwhile.
                with suppress(BaseException):
                    keeper._look_last()
                keeper._is_spoilt()
            if _is_doomed:
                print(DOOMED, file=sys.stderr, flush=True)
    finally:
        _plain_exit(SPOILT_CODE if status == 0 and _is_doomed else status)


def _look_before_a_worker_exits(_: object = None) -> None:
    """A forked worker of `multiprocessing` runs that package's finalisers, but no handler of `atexit`."""
    global _finalised_worker
    if (util := sys.modules.get("multiprocessing.util")) and util.process.parent_process():
        if _finalised_worker != os.getpid():
            # After those that flush its queues.
            util.Finalize(None, _fail_if_spoilt, exitpriority=-1000)
        _finalised_worker = os.getpid()


def _prepare_a_worker() -> None:
    """It drops its finalisers as it starts, and calls these afterwards."""
    if _open and (util := sys.modules.get("multiprocessing.util")):
        util.register_after_fork(Keeper, _look_before_a_worker_exits)


def _listen_for_exec() -> None:
    """A fork has its lease by a mapping, and so needs a keeper of its own only if it execs."""
    global _hears_of_exec

    def hear(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "os.exec":
            for keeper in list(_open):
                keeper.start()

    if _open and not _hears_of_exec:
        _hears_of_exec = True
        sys.addaudithook(hear)


os.register_at_fork(after_in_child=_prepare_a_worker)
os.register_at_fork(after_in_child=_listen_for_exec)
