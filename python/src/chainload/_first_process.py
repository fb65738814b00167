"""Lets a container's first process be killed from inside, where the kernel drops SIGKILL for it."""

import functools
import os
import threading

from ._keeper_main import LAST_SIGNAL


@functools.cache
def become_killable() -> None:
    """The handler is native, since a reader may hold the interpreter's lock while it waits."""
    if os.getpid() == 1:
        import ctypes

        libc = ctypes.CDLL(None)
        libc.signal(LAST_SIGNAL, libc._exit)
        # A thread that waits in the gate runs no handler, so there must be one that never does.
        threading.Thread(target=threading.Event().wait, daemon=True).start()
