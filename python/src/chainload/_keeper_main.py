"""The program of a lease's keeper, which `_keeper.py` starts. It imports nothing of the package.

Its input is a socket to the reader. Its arguments are the reader's pid, a descriptor of the reader's
`/proc/PID/stat`, a descriptor that locks the lease, and what to call the model if it is to end anybody.
"""

import fcntl
import os
import resource
import select
import signal
import sys
import time
from contextlib import suppress

BETWEEN_CHECKS_SECONDS = 0.1
GRACE_SECONDS = 10
RLIMIT_LOCKS = 10


def keep(reader: int, state: int, lease: int, name: str) -> None:
    is_held, line = True, [0]
    # A record lock tells the agent that, once the reader has ended, the lease is about to.
    fcntl.lockf(lease, fcntl.LOCK_SH)
    while True:
        is_closed = False
        if select.select(line, [], [], BETWEEN_CHECKS_SECONDS)[0]:
            # An exec closes the socket too, but says nothing.
            with suppress(OSError):
                is_closed = bool(os.read(0, 1))
            line = []
        if name and (cause := why_spoilt(lease)):
            say_that_we_stay()
            # A log that has stalled must not hold this up.
            if select.select([], [2], [], 0.25)[1]:
                with suppress(OSError):
                    os.write(
                        2, f"error: {name} was spoilt while in use: {cause}; ending its reader\n".encode()
                    )
            return end_readers(reader if is_held else None, state, lease)
        is_held = is_held and not is_closed and not has_ended(state)
        if not is_held and not is_shared(lease):
            return None
        if is_closed:
            say_that_we_stay()


def why_spoilt(lease: int) -> str | None:
    """A lease's file is empty until the agent writes the cause there. In a full tier, that is a zero."""
    if cause := os.pread(lease, 4096, 0):
        return cause.rstrip(b"\0").decode(errors="replace") or "see the agent's log"
    return None


def has_ended(state: int) -> bool:
    """A process whose first thread has ended looks like a zombie too, but has more threads than that one."""
    try:
        fields = os.pread(state, 4096, 0).rpartition(b")")[2].split()
    except ProcessLookupError:
        return True
    return (fields[0], fields[17]) == (b"Z", b"1")


def say_that_we_stay() -> None:
    with suppress(OSError):
        os.write(0, b".")


def is_shared(lease: int) -> bool:
    """Gives up our own lock, and tells whether a child of the reader's has one."""
    try:
        fcntl.flock(lease, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        fcntl.lockf(lease, fcntl.LOCK_UN)
        return True
    finally:
        fcntl.flock(lease, fcntl.LOCK_UN)
    return False


def end_readers(reader: int | None, state: int, lease: int) -> None:
    def signal_all(number: int) -> bool:
        pids = sharers(lease) | ({reader} if reader and not has_ended(state) else set())
        for pid in pids:
            with suppress(OSError):
                os.kill(pid, number)
        return bool(pids)

    signal_all(signal.SIGTERM)
    kill_at = time.monotonic() + GRACE_SECONDS
    while signal_all(0) and time.monotonic() < kill_at:
        time.sleep(BETWEEN_CHECKS_SECONDS)
    signal_all(signal.SIGKILL)


def sharers(lease: int) -> set[int]:
    """The reader's forks, which have the lease's file mapped."""
    if os.readlink("/proc/self") != str(os.getpid()):
        return set()  # This /proc has another namespace's numbers.
    name, found = os.path.basename(os.readlink(b"/proc/self/fd/%d" % lease)), set()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError), open(f"/proc/{pid}/maps", "rb") as mappings:
            if name in mappings.read():
                found.add(int(pid))
    return found


if __name__ == "__main__":
    for number in signal.SIGTERM, signal.SIGHUP, signal.SIGINT:
        signal.signal(number, signal.SIG_IGN)
    # Or an outer `chainload run` would take it for a daemon.
    most = resource.getrlimit(RLIMIT_LOCKS)[1]
    resource.setrlimit(RLIMIT_LOCKS, (most, most))
    # As an orphan, it holds up no `wait` of the reader's.
    if keeper := os.fork():
        os.write(0, b"%d" % keeper)
    else:
        keep(int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
    os._exit(0)
