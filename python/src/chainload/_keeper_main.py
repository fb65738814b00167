"""The program of a lease's keeper, which `_keeper.py` starts. It imports nothing of the package.

Its input is a socket to the reader. Its arguments are the reader's pid, a descriptor of the reader's
`/proc/PID/stat`, a descriptor that locks the lease, the model's path, the two arguments of `Heirs`, whether
the reader is a fork of the one that opened the model, and what to call the model if it is to end anybody.
"""

import errno
import fcntl
import os
import resource
import select
import signal
import sys
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack, suppress

BETWEEN_CHECKS_SECONDS = 0.1
GRACE_SECONDS = 10
# How often new children are noted. That reads a file for each thread of the reader and its heirs.
BETWEEN_NOTES_SECONDS = 1
# For whoever deletes a whole tier to get from the path to the lease's file.
FOR_A_DELETION_SECONDS = 2
LAST_SIGNAL = signal.SIGRTMAX - 1
PIDFD_CALLS = {"pidfd_open": 434, "pidfd_send_signal": 424}
# What a reader says to its keeper.
CLOSED, EXITING = b".", b"?"
ASTRAY = "its path was deleted, or replaced"
OUR_HELPERS = b"_keeper_main.py", b"._early.watcher import watch"

# Where each link to another tier led at first. Its name is a hash of that, which Python cannot compute.
_roots: dict[str, str] = {}


class Heirs:
    """What a reader has started since it opened a model, known by its parent or by an inherited token.

    They are ended with the reader. That gives them no lease.
    """

    def __init__(self, token: str, since_ticks: int) -> None:
        self._token, self._since_ticks = token.encode(), since_ticks
        self._known: dict[int, int] = {}

    def note_births(self, readers: list[int]) -> None:
        """Takes in children while their parents still show whose they are. It looks at no stranger."""
        family, new = set[int](), {*readers, *self._known}
        while new and is_our_proc():
            family |= new
            new = {child for pid in new for child in _children(pid)} - family
        self.choose(family, readers)

    def search(self, readers: Iterable[int] = ()) -> set[int]:
        return self.choose(processes(), readers)

    def choose(self, among: Iterable[int], readers: Iterable[int]) -> set[int]:
        children: dict[int, list[int]] = {}
        born, elders = {}, list(readers)
        for pid in among:
            parent, started = _birth(pid)
            if started >= self._since_ticks:
                born[pid] = started
                children.setdefault(parent, []).append(pid)
                if self._known.get(pid) == started or self._token in _read(pid, "environ"):
                    elders.append(pid)

        found = set[int]()
        for pid in elders:
            if pid not in born or not _is_a_helper(pid):
                found.add(pid)
                elders += children.pop(pid, [])
        self._known = {pid: born[pid] for pid in born.keys() & found}
        return set(self._known)


def keep(reader: int, state: int, lease: int, path: str, heirs: Heirs, is_fork: bool, name: str) -> None:
    is_closed, line, noted = False, [0], time.monotonic()
    # A record lock tells the agent that, once the reader has ended, the lease is about to.
    fcntl.lockf(lease, fcntl.LOCK_SH)
    while True:
        if name and not is_closed and time.monotonic() > noted + BETWEEN_NOTES_SECONDS:
            heirs.note_births([] if has_ended(state) else [reader])
            noted = time.monotonic()
        said = b""
        if select.select(line, [], [], BETWEEN_CHECKS_SECONDS)[0]:
            # An exec closes the socket too, but says nothing.
            with suppress(OSError):
                said = os.read(0, 1)
            line = [0] if said == EXITING else []
        if name and (cause := why_to_end(lease, path)):
            heirs.search([] if is_closed or has_ended(state) else [reader])
            say_that_we_stay()
            # A log that has stalled must not hold this up.
            if select.select([], [2], [], 0.25)[1]:
                with suppress(OSError):
                    os.write(
                        2, f"error: {name} was spoilt while in use: {cause}; ending its reader\n".encode()
                    )
            return end_readers(None if is_closed else reader, state, lease, heirs)
        is_closed |= said == CLOSED
        if said == EXITING:
            heirs.note_births([reader])
        if has_ended(state):
            # Or whoever reads the launcher's standard error would wait for its servers.
            with open(os.devnull, "wb") as nowhere:
                os.dup2(nowhere.fileno(), 2)
        # The opener's keeper stays to watch those that share the lease.
        if (is_closed or has_ended(state)) and (is_fork or not is_shared(lease)):
            return None
        if said:
            say_that_we_stay()


def why_to_end(lease: int, path: str) -> str | None:
    if (cause := why_spoilt(lease, path)) != ASTRAY:
        return cause
    named, stable = _links(path)
    if all(map(os.path.lexists, [named, stable, _alias_after(stable) or stable])):
        return cause
    time.sleep(FOR_A_DELETION_SECONDS)
    return cause if os.fstat(lease).st_nlink else None


def why_spoilt(lease: int, path: str = "") -> str | None:
    """A lease's file is empty until the agent writes the cause there. In a full tier, that is a zero."""
    if cause := os.pread(lease, 4096, 0):
        return cause.rstrip(b"\0").decode(errors="replace") or "see the agent's log"
    # A tier that is deleted whole changes no byte, and leaves nothing to take for the model.
    return ASTRAY if leads_astray(path) and os.fstat(lease).st_nlink else None


def leads_astray(path: str) -> bool:
    """Whether it no longer leads to a copy of its version. The Rust client follows the same rule."""
    named, stable = _links(path)
    root, name = os.path.split(stable)
    if not os.path.basename(root).startswith("chainload-"):
        return False
    try:
        copy = os.path.basename(os.path.dirname(os.readlink(stable)))
        return (
            os.path.splitext(copy)[0] != name
            or (named != stable and os.readlink(named) != f"../../{name}")
            or _has_lost_its_alias(stable)
        )
    except OSError as cause:
        if cause.errno is None:
            raise  # A signal's handler did.
        return cause.errno in (errno.ENOENT, errno.EINVAL, errno.ENOTDIR)


def _has_lost_its_alias(stable: str) -> bool:
    if not (alias := _alias_after(stable)):
        return False
    try:
        root = os.readlink(alias)
    except FileNotFoundError:
        # The path may have moved to another copy meanwhile, and the alias have gone for that.
        return _alias_after(stable) == alias
    return _roots.setdefault(alias, root) != root


def _alias_after(stable: str) -> str | None:
    """A path leads into the other memory tier through a third link, `ROOT/tier-HASH`."""
    try:
        first = os.readlink(stable).partition("/")[0]
    except OSError as cause:
        if cause.errno is None:
            raise  # A signal's handler did.
        return None
    return os.path.join(os.path.dirname(stable), first) if first.startswith("tier-") else None


def _links(path: str) -> tuple[str, str]:
    """`ROOT/names/NAME/DIGEST` leads to `ROOT/DIGEST`. A reader may have been given either."""
    steps = path.split("/")
    is_named = len(steps) > 4 and steps[-3] == "names" and steps[-4].startswith("chainload-")
    return path, "/".join(steps[:-3] + steps[-1:]) if is_named else path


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


def end_readers(reader: int | None, state: int, lease: int, heirs: Heirs) -> None:
    """`reader` is `None` if it has closed the model. Only those who share the lease read on then."""
    name = os.path.basename(os.readlink(b"/proc/self/fd/%d" % lease))

    def find(among: Collection[int]) -> set[int]:
        # A fork has the lease's file mapped.
        pids = {pid for pid in among if name in _read(pid, "maps")}
        pids |= {reader} if reader and not has_ended(state) else set()
        return pids | {pid for pid in heirs.choose(among, pids) if reader or _has_open(pid, name)}

    # The reader first, or it might outlive a child that it waits for, and go on.
    for pid, born in sorted(prove(find), key=lambda it: it[0] != reader):
        send(pid, born, signal.SIGTERM)
        if pid == 1 and not _has_a_say(pid, signal.SIGTERM):
            send(pid, born, signal.SIGKILL)
    kill_at = time.monotonic() + GRACE_SECONDS
    while find(processes()) and time.monotonic() < kill_at:
        time.sleep(BETWEEN_CHECKS_SECONDS)
    for pid, born in sorted(prove(find), reverse=True):
        send(pid, born, signal.SIGKILL)


def prove(find: Callable[[Collection[int]], set[int]]) -> list[tuple[int, int]]:
    """Those that `find` picks, with their start times. It looks again, since a number may change hands."""
    births = {pid: start_time(pid) for pid in find(processes())}
    return [(pid, births[pid]) for pid in find(births) & births.keys()]


def send(pid: int, born: int, number: int) -> bool:
    """Through a pidfd, and only to the process with that number and start time. Returns whether it did."""
    with suppress(OSError), ExitStack() as stack:
        try:
            handle = _pidfd_call("pidfd_open", pid)
            stack.callback(os.close, handle)
        except OSError as cause:
            # Before Linux 5.3, and in some sandboxes, there is only the number.
            if cause.errno not in (errno.ENOSYS, errno.EPERM):
                raise
            handle = None
        if born < 0 or start_time(pid) != born:
            return False
        if handle is None:
            os.kill(pid, number)
        else:
            _pidfd_call("pidfd_send_signal", handle, number)
        if (pid, number) == (1, signal.SIGKILL):
            _kill_first_process()
        return True
    return False


def _pidfd_call(name: str, *words: int) -> int:
    """A Python that was built for old systems lacks both."""
    if call := getattr(os, name, None) or getattr(signal, name, None):
        return int(call(*words) or 0)
    import ctypes

    words = (PIDFD_CALLS[name], *words, 0, 0)
    if (result := int(ctypes.CDLL(None, use_errno=True).syscall(*map(ctypes.c_long, words)))) < 0:
        raise OSError(ctypes.get_errno(), name)
    return result


def _kill_first_process() -> None:
    """The kernel drops our SIGKILL for a container's first process, which `_first_process.py` prepares."""
    import ctypes

    for thread in os.listdir("/proc/1/task"):
        ctypes.CDLL(None).tgkill(1, int(thread), LAST_SIGNAL)
    # An exec has undone that, but the kernel's own SIGKILL comes once it has computed for a second.
    resource.prlimit(1, resource.RLIMIT_CPU, (1, 1))


def _has_a_say(pid: int, number: int) -> bool:
    """Whether it handles the signal, or ignores it."""
    lines = _read(pid, "status").splitlines()
    return any(int(it[7:], 16) >> (number - 1) & 1 for it in lines if it.startswith((b"SigCgt:", b"SigIgn:")))


def _has_open(pid: int, name: bytes) -> bool:
    with suppress(OSError):
        for number in os.listdir(b"/proc/%d/fd" % pid):
            with suppress(OSError):
                if name in os.readlink(b"/proc/%d/fd/%s" % (pid, number)):
                    return True
    return False


def _is_a_helper(pid: int) -> bool:
    return any(it in _read(pid, "cmdline") for it in OUR_HELPERS)


def is_our_proc() -> bool:
    """Otherwise it has another namespace's numbers."""
    return os.readlink("/proc/self") == str(os.getpid())


def processes() -> list[int]:
    return [int(it) for it in os.listdir("/proc") if it.isdigit()] if is_our_proc() else []


def _children(pid: int) -> list[int]:
    with suppress(OSError):
        threads = os.listdir(f"/proc/{pid}/task")
        return [int(it) for thread in threads for it in _read(pid, f"task/{thread}/children").split()]
    return []


def start_time(pid: int) -> int:
    """With the pid, this names a process for good. It is -1 once that has ended."""
    return _birth(pid)[1] if is_our_proc() else 0


def _birth(pid: int) -> tuple[int, int]:
    """Its parent and its start time, which is -1 once it has ended."""
    fields = _read(pid, "stat").rpartition(b")")[2].split(maxsplit=20)
    return (
        (int(fields[1]), int(fields[19])) if fields and (fields[0], fields[17]) != (b"Z", b"1") else (0, -1)
    )


def _read(pid: int, name: str) -> bytes:
    """With no spare system call, since the agent waits for a search of every process."""
    try:
        file, text = os.open(f"/proc/{pid}/{name}", os.O_RDONLY), bytearray()
        try:
            while piece := os.read(file, 1 << 14):
                text += piece
        finally:
            os.close(file)
    except OSError:
        return b""
    return bytes(text)


if __name__ == "__main__":
    for number in signal.SIGTERM, signal.SIGHUP, signal.SIGINT:
        signal.signal(number, signal.SIG_IGN)
    reader, state, lease, path, token, since_ticks, is_fork, name = sys.argv[1:]
    leads_astray(path)  # Learns where it leads, before the reader goes on.
    # As an orphan, it holds up no `wait` of the reader's.
    if keeper := os.fork():
        os.write(0, b"%d" % keeper)
    else:
        heirs = Heirs(token, int(since_ticks))
        keep(int(reader), int(state), int(lease), path, heirs, is_fork == "True", name)
    os._exit(0)
