"""Conda's Python, like any that was built for old systems, lacks `os.memfd_create`."""

import ctypes
import os

MFD_CLOEXEC = 1


def memory_file(name: str) -> int:
    """The descriptor of a new, empty one, which no folder lists."""
    if (descriptor := int(ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), MFD_CLOEXEC))) < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
    return descriptor
