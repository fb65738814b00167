"""Runs a command under a seccomp filter. The first word says what that does to io_uring's calls."""

import ctypes
import os
import struct
import sys

ACTIONS = {"allow": 0x7FFF0000, "refuse": 0x50001, "kill": 0x80000000}
LOAD, IF_AT_LEAST, RETURN = 0x20, 0x35, 0x06
SETUP, PAST_REGISTER = 425, 428
SET_NO_NEW_PRIVS, SET_SECCOMP, FILTER = 38, 22, 2

steps = [
    (LOAD, 0, 0, 0),
    (IF_AT_LEAST, 0, 2, SETUP),
    (IF_AT_LEAST, 1, 0, PAST_REGISTER),
    (RETURN, 0, 0, ACTIONS[sys.argv[1]]),
    (RETURN, 0, 0, ACTIONS["allow"]),
]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[2], sys.argv[2:])
