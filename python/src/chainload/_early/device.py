"""The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. Until then they wait.

So whoever holds a copy can kill a dead gate's readers first. It follows the Rust client's `early/device.rs`
and `early/sealed.rs`.
"""

import ctypes
import fcntl
import os
import signal
import struct
from contextlib import ExitStack, suppress
from pathlib import Path

UNHELD = (
    "if the gate were killed, late files would look absent; only root can prevent that, "
    "with CAP_SYS_PTRACE, the gate's pid namespace, io_uring and no seccomp filter"
)
FLOCK = struct.Struct("hhqqi4x")
IO_URING_SETUP, IO_URING_REGISTER, PIDFD_OPEN, PIDFD_GETFD = 425, 427, 434, 438
# From linux/io_uring.h.
SETUP_R_DISABLED = 1 << 6
REGISTER_FILES, UNREGISTER_FILES, REGISTER_RESTRICTIONS, REGISTER_ENABLE_RINGS = 2, 3, 11, 12
ONLY_UNREGISTER_AND_NOP = struct.pack("HB13xHB13x", 0, UNREGISTER_FILES, 1, 0)


def _call(*words: object) -> int:
    result = ctypes.CDLL(None).syscall(*(ctypes.c_long(it) if isinstance(it, int) else it for it in words))
    if result < 0:
        raise OSError
    return int(result)


def let_go(ring: int) -> None:
    """For all who have a copy. A reader that is killed in a call cannot close its own."""
    with suppress(OSError):
        _call(IO_URING_REGISTER, ring, UNREGISTER_FILES, None, 0)


def hold_device(fifo: int) -> list[int]:
    """An io_uring that keeps the device and can do nothing with it, and the mark by which the agent finds us.

    Whatever this process starts inherits both. There are none unless it may copy the device from the gate.
    """
    with suppress(OSError, StopIteration), ExitStack() as stack:

        def descriptor_from(*call: object) -> int:
            stack.callback(os.close, found := _call(*call))
            return found

        # A filter of system calls may kill us for trying.
        if os.geteuid() != 0 or b"\nSeccomp:\t0" not in Path("/proc/thread-self/status").read_bytes():
            return []
        *_, keeper = FLOCK.unpack(fcntl.fcntl(fifo, fcntl.F_GETLK, FLOCK.pack(fcntl.F_RDLCK, 0, 0, 0, 0)))
        process = descriptor_from(PIDFD_OPEN, keeper, 0)
        link = next(it for it in Path(f"/proc/{keeper}/fd").iterdir() if os.readlink(it) == "/dev/fuse")
        device = descriptor_from(PIDFD_GETFD, process, int(link.name), 0)
        ring = descriptor_from(IO_URING_SETUP, 1, (ctypes.c_uint32 * 30)(0, 0, SETUP_R_DISABLED))
        _call(IO_URING_REGISTER, ring, REGISTER_FILES, struct.pack("i", device), 1)
        _call(IO_URING_REGISTER, ring, REGISTER_RESTRICTIONS, ONLY_UNREGISTER_AND_NOP, 2)
        _call(IO_URING_REGISTER, ring, REGISTER_ENABLE_RINGS, None, 0)
        stack.callback(os.close, mark := os.open(f"/proc/self/fd/{fifo}", os.O_PATH))
        return [fcntl.fcntl(it, fcntl.F_DUPFD, 3) for it in (ring, mark)]
    return []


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
