"""How a keeper will find what this process starts from now on, to end that with it."""

import os
import time

# A word for each reader that a process descends from.
TOKENS_VARIABLE = "_CHAINLOAD_READERS"

# By pid: ours, and those of the processes that we are a fork of.
_tokens: dict[int, str] = {}


def from_now_on() -> tuple[str, int]:
    """The arguments of `_keeper_main.Heirs`. What a fork starts is the fork's from now on."""
    if os.getpid() not in _tokens:
        _tokens.setdefault(os.getpid(), os.urandom(16).hex())
    token, found = _tokens[os.getpid()], os.environ.get(TOKENS_VARIABLE, "").split()
    if token not in found:
        os.environ[TOKENS_VARIABLE] = " ".join([*(it for it in found if it not in _tokens.values()), token])
    return token, int(time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK"))


def have_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True
