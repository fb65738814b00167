"""The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. Until then they wait.

So whoever holds a copy can kill a dead gate's readers first. It follows the Rust client's `early/device.rs`.
"""

import ctypes
import fcntl
import os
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
