"""Moments that a real agent cannot be made to hit, played from a script."""

import contextlib
import fcntl
import json
import multiprocessing
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import known_bug

import chainload


def play(directory, *lives):
    """Each life of the agent answers each request with one reply, and dies when it has none left."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(str(directory / "socket"))
    listener.listen()

    def serve():
        with listener:
            for replies in lives:
                with listener.accept()[0] as client, client.makefile() as requests:
                    for reply in replies:
                        requests.readline()
                        client.sendall(json.dumps(reply).encode() + b"\n")

    threading.Thread(target=serve, daemon=True).start()
    return directory / "socket"


def ready(path, lease):
    return {"event": "ready", "path": path, "lease": str(lease), "from_the_future": 1}


def test_an_offer_is_void_if_the_agent_dies_before_confirming_it(tmp_path):
    lock = tmp_path / "lock"
    lock.touch()
    lives = [ready("/stale", lock)], [ready("/gone", "/gone")], [ready("/fresh", lock), {"event": "done"}]
    with chainload.open("m@0", socket=play(tmp_path, *lives)) as model:
        assert str(model.path) == "/fresh"
    with lock.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_a_silent_agent_is_left_once_another_has_taken_its_socket(tmp_path):
    """One that was killed while its disk hangs keeps its connections, and may have sent half a line."""
    (tmp_path / "next").mkdir()
    successor = play(tmp_path / "next", [{"event": "resolved", "model": "m@0"}])
    with socket.socket(socket.AF_UNIX) as stuck, ThreadPoolExecutor() as pool:
        stuck.bind(str(path := tmp_path / "socket"))
        stuck.listen()
        resolved = pool.submit(chainload.resolve, "m:prod", socket=path, timeout=30)
        with stuck.accept()[0] as client:
            client.sendall(b'{"event":')
            successor.rename(path)
            assert resolved.result() == "m@0"


def test_a_reply_may_pause_for_longer_than_the_client_takes_to_look_for_a_successor(tmp_path):
    with socket.socket(socket.AF_UNIX) as slow, ThreadPoolExecutor() as pool:
        slow.bind(str(path := tmp_path / "socket"))
        slow.listen()
        resolved = pool.submit(chainload.resolve, "m:prod", socket=path, timeout=30)
        with slow.accept()[0] as client:
            client.sendall(b'{"event": "resolved",')
            time.sleep(2.5)
            client.sendall(b'"model": "m@0"}\n')
            assert resolved.result() == "m@0"


@pytest.mark.parametrize(
    ("replies", "expected", "message"),
    [
        ([ready("/m", "/not/mounted"), {"event": "done"}], chainload.Error, "at the same paths"),
        ([{"event": "error", "kind": "new", "message": "why"}], chainload.Error, "why"),
        ([{"event": "done"}], chainload.ProtocolError, "same release"),
        (["nonsense"], chainload.ProtocolError, "same release"),
    ],
)
def test_odd_replies_are_explained(tmp_path, replies, expected, message):
    with pytest.raises(expected, match=message):
        chainload.open("m@0", socket=play(tmp_path, replies))


def test_a_load_that_is_given_up_is_withdrawn_though_a_child_has_a_copy_of_its_socket(tmp_path):
    listener, children = socket.create_server(str(tmp_path / "socket"), family=socket.AF_UNIX), []

    def fork_and_give_up(_):
        children.append(multiprocessing.get_context("fork").Process(target=signal.pause, daemon=True))
        children[0].start()
        raise KeyError

    with listener, ThreadPoolExecutor() as pool:
        load = pool.submit(chainload.open, "m@0", socket=tmp_path / "socket", on_progress=fork_and_give_up)
        with listener.accept()[0] as client, client.makefile() as requests:
            requests.readline()
            client.sendall(b'{"event":"progress","stage":"queued"}\n')
            assert isinstance(load.exception(), KeyError)
            try:
                assert client.recv(1, socket.MSG_DONTWAIT) == b""
            finally:
                children[0].kill()
                children[0].join()


def test_a_callback_that_has_fallen_behind_gets_each_stage_and_the_newest_report(tmp_path):
    listener, seen = socket.create_server(str(tmp_path / "socket"), family=socket.AF_UNIX), []
    reports = [("queued", 0), *(("fetching", held) for held in range(20))]
    lines = [json.dumps({"event": "progress", "stage": it, "held_bytes": held}) for it, held in reports]

    def note(progress):
        seen.append((progress.stage, progress.held_bytes))
        if seen[-1] == reports[-1]:
            raise KeyError

    with listener, ThreadPoolExecutor() as pool:
        load = pool.submit(chainload.open, "m@0", socket=tmp_path / "socket", on_progress=note)
        with listener.accept()[0] as client:
            client.sendall("".join(f"{line}\n" for line in lines).encode())
            assert isinstance(load.exception(), KeyError)
    assert seen == [*reports[:2], reports[-1]]


FORKS_AND_IS_KILLED = """
import ctypes, os, signal, sys, chainload
def fork_and_die(_):
    if (ctypes.PyDLL(None) if sys.argv[2] == "native" else os).fork():
        os.kill(os.getpid(), signal.SIGKILL)
    print("forked", flush=True)
    sys.stdin.read()
    os._exit(0)
chainload.open("m@0", socket=sys.argv[1], on_progress=fork_and_die)
"""


@pytest.mark.parametrize("fork", ["python", "native"])
def test_a_load_is_withdrawn_if_its_process_is_killed_and_leaves_a_child(tmp_path, fork):
    argv = [sys.executable, "-c", FORKS_AND_IS_KILLED, tmp_path / "socket", fork]
    with (
        socket.create_server(str(tmp_path / "socket"), family=socket.AF_UNIX) as listener,
        subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent,
        listener.accept()[0] as client,
        client.makefile() as requests,
    ):
        requests.readline()
        client.sendall(b'{"event":"progress","stage":"queued"}\n')
        assert (parent.stdout.readline(), parent.wait()) == (b"forked\n", -signal.SIGKILL)
        with known_bug("C501", "lives on") if fork == "native" else contextlib.nullcontext():
            assert select.select([client], [], [], 0)[0], "the request lives on"
