"""One connection to one life of an agent. `docs/reference/socket-protocol.md` describes what it carries."""

import json
import os
import posix
import socket
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from weakref import WeakSet

from ._errors import REFUSALS, BadRequest, Denied, Error, ProtocolError
from ._memory_file import memory_file
from ._paths import is_entrusted_to

PROTOCOL = 1
AGENT_UID = "CHAINLOAD_AGENT_UID"
MAX_ADDRESS = 107
MAX_REQUEST_BYTES = 1 << 20
# A socket refuses a longer timeout, such as `math.inf`.
MAX_SECONDS = 10**9
# An agent that was killed while its disk hangs keeps its connections, so a silent one may have a successor.
BETWEEN_LOOKS_SECONDS = 2

_sockets: WeakSet[socket.socket] = WeakSet()


class AgentGone(Exception):
    """The agent is starting or restarting."""


class StoreDown(Exception):
    """The agent cannot answer until it reaches its store."""


class DeadlinePassed(Exception):
    pass


class Connection:
    def __init__(self, path: str, deadline: float | None, look: Callable[[], object]) -> None:
        """`look` is called now and then while the agent is silent, and may raise."""
        self._path = path
        self._look = look
        self._deadline = deadline
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
        self._inode = _inode_of(path)
        self._unread = b""
        self._pid = os.getpid()
        _sockets.add(self._socket)

    def connect(self) -> None:
        """Whoever answers decides which bytes the reader gets, so it must be someone with that right."""
        with self._io():
            # With a timeout, a full backlog does not block.
            self._socket.settimeout(self._socket.gettimeout() or MAX_SECONDS)
            # An address holds 107 bytes, which the path may exceed. Its descriptor's is short.
            handle = os.open(self._path, os.O_PATH) if len(os.fsencode(self._path)) > MAX_ADDRESS else None
            try:
                self._socket.connect(self._path if handle is None else f"/proc/self/fd/{handle}")
            finally:
                if handle is not None:
                    os.close(handle)
            _, user, _ = struct.unpack(
                "iII", self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
            )
            if os.environ.get(AGENT_UID) == str(user) or is_entrusted_to(self._path, user):
                return
        raise Denied(
            f"user {user} answers at {self._path}, where it need not be the agent; if it is, set "
            f"{AGENT_UID}={user}, or move the socket to a folder that root made for that user"
        )

    def send(self, **request: object) -> None:
        line = json.dumps({"protocol": PROTOCOL, **request}, separators=(",", ":")) + "\n"
        if len(line) > MAX_REQUEST_BYTES:
            raise BadRequest("the request is longer than 1 MiB; name fewer and wider ranges or patterns")
        with self._io():
            self._socket.sendall(line.encode(), socket.MSG_NOSIGNAL)

    def receive(self, *expected: str) -> dict[str, Any]:
        """The next reply, which must be one of the expected events. A refusal is raised."""
        line = self._read_line()
        try:
            reply: dict[str, Any] = json.loads(line)
            if reply["event"] in expected:
                return reply
            if reply["kind"] == "unavailable":
                raise StoreDown(reply["message"])
            refusal = REFUSALS.get(reply["kind"], Error)(reply["message"])
        except (ValueError, KeyError, TypeError):
            advice = "use the same release for client and agent"
            raise ProtocolError(f"unexpected reply {line[:200]!r} from {self._path}; {advice}") from None
        raise refusal

    @contextmanager
    def copy_ranges(self, name: str, ranges: list[tuple[int, int]]) -> Iterator[int]:
        """The descriptor of a private file of the same size, with just these ranges of the load."""
        copy = memory_file("chainload-ranges")
        with open(copy, "wb") as file:
            for start, end in ranges:
                self.send(op="read", file=name, range=(start, end))
                file.truncate(self.receive("done").get("size", end))
                file.seek(start)
                while start < end:
                    self._unread = self._unread or self._read_some()
                    written = file.write(self._unread[: end - start])
                    self._unread, start = self._unread[written:], start + written
            file.flush()
            yield copy

    def has_more(self) -> bool:
        """Whether a later reply has come already."""
        return b"\n" in self._unread

    def close(self) -> None:
        """A child that was forked meanwhile has a copy, which must not keep our request alive."""
        try:
            if os.getpid() == self._pid:
                self._socket.shutdown(socket.SHUT_RDWR)
        except OSError as cause:
            if cause.errno is None:
                raise  # A signal's handler did.
        finally:
            self._socket.close()

    def _read_line(self) -> bytes:
        while b"\n" not in self._unread:
            self._unread += self._read_some()
        line, _, self._unread = self._unread.partition(b"\n")
        return line

    def _read_some(self) -> bytes:
        while True:
            with self._io():
                seconds = min(self._socket.gettimeout() or MAX_SECONDS, BETWEEN_LOOKS_SECONDS)
                self._socket.settimeout(seconds)
                look_at = time.monotonic() + seconds
                try:
                    more = self._socket.recv(1 << 17)
                except TimeoutError as cause:
                    if not _is_the_sockets(cause, look_at):
                        raise
                    self._look()
                    if _inode_of(self._path) in (None, self._inode):
                        continue
                    more = b""
            if not more:
                raise AgentGone
            return more

    @contextmanager
    def _io(self) -> Iterator[None]:
        left = None if self._deadline is None else self._deadline - time.monotonic()
        if left is not None and left <= 0:
            raise DeadlinePassed
        self._socket.settimeout(None if left is None or left > MAX_SECONDS else left)
        try:
            yield
        except TimeoutError as cause:
            if not _is_the_sockets(cause, self._deadline):
                raise
            raise DeadlinePassed from None
        # BlockingIOError is a full backlog.
        except (FileNotFoundError, ConnectionError, BlockingIOError):
            raise AgentGone from None
        except PermissionError as cause:
            advice = "see the agent's --socket-mode and --socket-group"
            raise Denied(f"this user may not open {self._path}; {advice}") from cause
        except OSError as cause:
            if cause.errno is None:
                raise  # A signal's handler did.
            raise Error(f"cannot use {self._path} as the agent's socket: {cause}") from cause


def _is_the_sockets(error: TimeoutError, due: float | None) -> bool:
    """A signal's handler may raise one too, with the same words or at the same moment."""
    return error.args == ("timed out",) and due is not None and time.monotonic() >= due


def _inode_of(path: str) -> int | None:
    try:
        return posix.stat(path).st_ino
    except OSError:
        return None


def _hang_up_in_child() -> None:
    """Or a request would outlive a parent that is killed. A child that goes on with it asks afresh."""
    for inherited in [it for it in _sockets if it.fileno() >= 0]:
        ended, other_end = socket.socketpair()
        with ended, other_end:
            os.dup2(ended.fileno(), inherited.fileno(), inheritable=False)


os.register_at_fork(after_in_child=_hang_up_in_child)
