"""How a keeper will know what this process starts from now on, even once that is an orphan."""

import os
import re
import sys
import time
import zlib
from contextlib import suppress

# A word for each reader that a process descends from. `chainload run` adds to it too.
TOKENS_VARIABLE = "_CHAINLOAD_READERS"
MODELS_PATH = r"/chainload-[^/]+/(names/[^/]+/)?[0-9a-f]{12}"

# By pid: ours, and those of the processes that we are a fork of.
_tokens: dict[int, str] = {}


def from_now_on() -> tuple[str, int]:
    """The arguments of `_keeper_main.Heirs`. What a fork starts is the fork's from now on."""
    if os.getpid() not in _tokens:
        _tokens.setdefault(os.getpid(), "-".join([os.urandom(16).hex(), *_program()]))
    token, found = _tokens[os.getpid()], os.environ.get(TOKENS_VARIABLE, "").split()
    if token not in found:
        os.environ[TOKENS_VARIABLE] = " ".join([*(it for it in found if it not in _tokens.values()), token])
    return token, int(time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK"))


def renounce_if_a_successor() -> None:
    """Due before a load, which may need the room of an earlier server's model.

    A successor runs the same program as a reader that it descends from, opens a model itself, and was
    given no model's path. Any other descendant may be reading its launcher's files.
    """
    found = os.environ.get(TOKENS_VARIABLE, "").split()
    elders = [it for it in found if it not in _tokens.values() and _program() & set(it.split("-"))]
    if elders and not any(re.search(MODELS_PATH, it) for it in [*sys.argv, *os.environ.values()]):
        for token in elders:
            # `/proc` goes on showing the token. It shows this too, for as long as we live.
            with suppress(OSError, AttributeError):
                os.memfd_create(token)
        os.environ[TOKENS_VARIABLE] = " ".join(it for it in found if it not in elders)


def _program() -> set[str]:
    """Signs of its file, and of its name and text. None for a worker, or for a program that has no file."""
    if (workers := sys.modules.get("multiprocessing.process")) and workers.parent_process():
        return set()
    with suppress(OSError):
        path = os.fsencode(os.path.realpath(getattr(sys.modules.get("__main__"), "__file__", None) or "/"))
        if os.path.isfile(path):
            with open(path, "rb") as file:
                return {f"{zlib.crc32(it):08x}" for it in [path, os.path.basename(path) + file.read()]}
    return set()


def have_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True
