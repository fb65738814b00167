"""Reaching the agent's socket from unusual places."""

import math
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import require
from test_protocol import play

import chainload

OTHER = 61_006


def test_in_a_user_namespace_an_unmapped_user_is_believed_only_where_it_was_given_the_place():
    require("root", os.geteuid() == 0)
    # Root's number is the overflow user's there, and so is everybody else's.
    script = """if True:
        import ctypes, os, sys
        from chainload._paths import is_entrusted_to
        os.setuid(61_007)
        assert ctypes.CDLL(None).unshare(0x10000000) == 0
        print(*(is_entrusted_to(path, os.lstat(path).st_uid) for path in sys.argv[1:]))"""
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as taken:
        os.chown(taken.name, OTHER, OTHER)
        said = subprocess.check_output([sys.executable, "-c", script, taken.name, "/etc/passwd"], text=True)
    assert said.split() == ["False", "True"]


def test_a_socket_is_reached_however_long_its_path_is(tmp_path, monkeypatch):
    (deep := Path(tmp_path, "d" * 120)).mkdir()
    monkeypatch.chdir(deep)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("socket")
        listener.listen()
        with pytest.raises(chainload.TimedOut):
            chainload.open("m@0", socket=deep / "socket", timeout=0.05)


def test_an_endless_timeout_is_no_timeout(tmp_path):
    agent = play(tmp_path, [{"event": "resolved", "model": "m@0"}])
    assert chainload.resolve("m:prod", socket=agent, timeout=math.inf) == "m@0"
