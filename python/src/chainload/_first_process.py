"""Lets a container's first process be killed from inside, where the kernel drops SIGKILL for it."""

import ctypes
import functools
import os
import signal
import threading

LAST_SIGNAL = signal.SIGRTMAX - 1


@functools.cache
def become_killable() -> None:
    """The handler is native, since a reader may hold the interpreter's lock while it waits."""
    if os.getpid() == 1:
        libc = ctypes.CDLL(None)
        libc.signal(LAST_SIGNAL, libc._exit)
        # A thread that waits in the gate runs no handler, so there must be one that never does.
        threading.Thread(target=threading.Event().wait, daemon=True).start()


def kill(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    if pid == 1:
        for thread in os.listdir("/proc/1/task"):
            ctypes.CDLL(None).tgkill(1, int(thread), LAST_SIGNAL)
