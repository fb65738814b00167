"""The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. Until then they wait.

So whoever holds a copy can kill a dead gate's readers first. It follows the Rust client's `early/device.rs`.
"""

import ctypes
import fcntl
import os
import signal
import socket
import struct
from contextlib import ExitStack, suppress
from pathlib import Path

UNHELD = (
    "if the gate were killed, late files would look absent; only root can prevent that, "
    "with CAP_SYS_PTRACE, the gate's pid namespace and no seccomp filter"
)
FLOCK = struct.Struct("hhqqi4x")
PIDFD_OPEN, PIDFD_GETFD = 434, 438


def hold_device(fifo: int) -> socket.socket | None:
    """A socket with the device in its queue, if this process may copy that from the gate's keeper."""
    with suppress(OSError, StopIteration), ExitStack() as stack:

        def descriptor_from(*call: int) -> int:
            if (found := int(ctypes.CDLL(None).syscall(*map(ctypes.c_long, call)))) < 0:
                raise OSError
            stack.callback(os.close, found)
            return found

        # A filter of system calls may kill us for trying.
        if os.geteuid() != 0 or b"\nSeccomp:\t0" not in Path("/proc/thread-self/status").read_bytes():
            return None
        *_, keeper = FLOCK.unpack(fcntl.fcntl(fifo, fcntl.F_GETLK, FLOCK.pack(fcntl.F_RDLCK, 0, 0, 0, 0)))
        process = descriptor_from(PIDFD_OPEN, keeper, 0)
        link = next(it for it in Path(f"/proc/{keeper}/fd").iterdir() if os.readlink(it) == "/dev/fuse")
        device = descriptor_from(PIDFD_GETFD, process, int(link.name), 0)
        sender, receiver = socket.socketpair()
        with sender:
            socket.send_fds(sender, [b"."], [device])
        return receiver
    return None


def end_all_inside(copy: str, devices: set[int]) -> None:
    """Of a dead gate with late files. Its path may have been given to a process that is not ours."""
    numbers = {f"{os.major(it)}:{os.minor(it)}".encode() for it in devices}

    def was_given(process: Path) -> bool:
        mounts = map(bytes.split, (process / "mountinfo").read_bytes().splitlines())
        return any(it[2] in numbers and it[3] != b"/" for it in mounts)

    def leads_there(link: Path) -> bool:
        with suppress(OSError):
            # By its name, since a call into the gate would wait for us.
            return f"/gates/{copy}/" in f"{link.readlink()}/"
        return False

    # A bind that the whole machine sees says nothing about any one process.
    binds_count, stopped, count = (
        not any(was_given(Path("/proc", it)) for it in ["1", "self"]),
        set[int](),
        -1,
    )
    # All are stopped first, so that none can act on another's death.
    while devices and count < (count := len(stopped)):
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                links = [process / "cwd", *(process / "fd").iterdir()]
                if any(map(leads_there, links)) or (binds_count and was_given(process)):
                    os.kill(int(process.name), signal.SIGSTOP)
                    stopped.add(int(process.name))
    for pid in stopped:
        with suppress(OSError):
            os.kill(pid, signal.SIGKILL)
