"""The kernel fails a gate's calls only once nobody has its `/dev/fuse` open. Until then they wait.

So whoever holds a copy can kill a dead gate's readers first. It follows the Rust client's `early/sealed.rs`.
"""

import ctypes
import fcntl
import os
import subprocess
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path

from .._errors import TimedOut
from .._gate import GATED, PATIENCE_SECONDS, SILENT, within

HOLD_ATTRIBUTE = "user.chainload.hold."
UNHELD = "if the gate were killed, late files would look absent, since "
# A server that dies halfway leaves a ring that its successor cannot seal again.
TRIES = 3
IO_URING_SETUP, IO_URING_REGISTER = 425, 427
# From linux/io_uring.h.
SETUP_R_DISABLED, UNREGISTER_FILES = 1 << 6, 3
# Both calls fail, unless a filter kills for them. The `prctl` forbids a core dump.
PROBE = f"""import ctypes; c = ctypes.CDLL(None); c.prctl(4, 0)
c.syscall({IO_URING_SETUP}, 0, None); c.syscall({IO_URING_REGISTER}, 1 << 30, 0, None, 0); print()"""


def _call(*words: object) -> int:
    result = ctypes.CDLL(None).syscall(*(ctypes.c_long(it) if isinstance(it, int) else it for it in words))
    if result < 0:
        raise OSError
    return int(result)


def let_go(ring: int) -> None:
    """For all who have a copy. A reader that is killed in a call cannot close its own."""
    with suppress(OSError):
        _call(IO_URING_REGISTER, ring, UNREGISTER_FILES, None, 0)


def hold_device(fifo: int, mount_point: Path) -> list[int] | str:
    """An io_uring that keeps the device and can do nothing with it, and the mark by which the agent finds us.

    Whatever this process starts inherits both. A text says why there are none.
    """
    for _ in range(TRIES):
        try:
            opened = [_new_ring()]
        except OSError:
            return "this process cannot use io_uring"
        try:
            ask = partial(os.getxattr, mount_point, f"{HOLD_ATTRIBUTE}{opened[0]}")
            if (answer := within(PATIENCE_SECONDS, ask).decode()) == GATED:
                opened.append(os.open(f"/proc/self/fd/{fifo}", os.O_PATH))
                return [fcntl.fcntl(it, fcntl.F_DUPFD, 3) for it in opened]
        except TimedOut:
            return SILENT
        except OSError as cause:
            answer = f"the gate is older, or has failed: {cause}"
        finally:
            for it in opened:
                os.close(it)
    return answer


def _new_ring() -> int:
    # A filter of system calls may kill us for trying, as systemd's do. So a child tries first.
    is_filtered = b"\nSeccomp:\t2" in Path("/proc/thread-self/status").read_bytes()
    if is_filtered and not subprocess.run([sys.executable, "-ISc", PROBE], capture_output=True).stdout:
        raise OSError
    return _call(IO_URING_SETUP, 1, (ctypes.c_uint32 * 30)(0, 0, SETUP_R_DISABLED))
