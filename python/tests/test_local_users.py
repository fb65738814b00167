"""What another user on the machine cannot do to a reader."""

import fcntl
import os
import socket
import tempfile
from pathlib import Path

import pytest
from conftest import require
from test_protocol import play, ready

import chainload
from chainload._paths import is_entrusted_to

OTHER = 61_005


@pytest.fixture
def top():
    require("root", os.geteuid() == 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        Path(directory).chmod(0o755)
        yield Path(directory)


def open_from_another_user(folder):
    """Its socket never answers, so a reader that trusts it times out."""
    with socket.socket(socket.AF_UNIX) as listener:
        os.seteuid(OTHER)
        try:
            folder.mkdir(exist_ok=True)
            listener.bind(str(folder / "socket"))
            listener.listen()
        finally:
            os.seteuid(0)
        chainload.open("m@0", socket=folder / "socket", timeout=0.05)


@pytest.mark.parametrize("folder", [".", "made"])
def test_another_user_in_a_shared_folder_is_not_believed(top, folder):
    top.chmod(0o1777)
    with pytest.raises(chainload.Denied, match="need not be the agent"):
        open_from_another_user(top / folder)


def test_another_user_is_not_believed_for_a_file_that_has_taken_its_sockets_place(top):
    top.chmod(0o1777)
    (top / "socket").touch()
    assert not is_entrusted_to(str(top / "socket"), OTHER)


def test_another_user_is_believed_in_a_folder_that_root_gave_it(top):
    os.chown(given := Path(tempfile.mkdtemp(dir=top)), OTHER, OTHER)
    with pytest.raises(chainload.TimedOut):
        open_from_another_user(given)


def test_another_user_is_believed_when_named(top, monkeypatch):
    top.chmod(0o1777)
    monkeypatch.setenv("CHAINLOAD_AGENT_UID", str(OTHER))
    with pytest.raises(chainload.TimedOut):
        open_from_another_user(top)


def test_a_lock_that_is_taken_is_not_waited_for(tmp_path):
    with (tmp_path / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pytest.raises(chainload.Error, match="cannot lock"):
            chainload.open("m@0", socket=play(tmp_path, [ready("/m", lock.name), {"event": "done"}]))
