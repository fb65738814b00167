"""Runs a command without the system calls from the first word's number on, and without the `madvise`s of Linux 5.14."""

import ctypes
import os
import platform
import struct
import sys

LOAD, IF_EQUAL, IF_AT_LEAST, RETURN = 0x20, 0x15, 0x35, 0x06
ALLOW, ENOSYS, EINVAL = 0x7FFF0000, 0x50000 | 38, 0x50000 | 22
MADVISE, POPULATE_READ, THIRD_ARGUMENT = {"x86_64": 28}.get(platform.machine(), 233), 22, 32
SET_NO_NEW_PRIVS, SET_SECCOMP, FILTER = 38, 22, 2

steps = [
    (LOAD, 0, 0, 0),
    (IF_AT_LEAST, 0, 1, int(sys.argv[1])),
    (RETURN, 0, 0, ENOSYS),
    (IF_EQUAL, 0, 3, MADVISE),
    (LOAD, 0, 0, THIRD_ARGUMENT),
    (IF_AT_LEAST, 0, 1, POPULATE_READ),
    (RETURN, 0, 0, EINVAL),
    (RETURN, 0, 0, ALLOW),
]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[2], sys.argv[2:])
