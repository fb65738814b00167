"""Leases and late files, in a program that forks, has workers, threads or signal handlers, or is a daemon."""

import subprocess
import sys
from collections.abc import Callable

import pytest
from conftest import BINARY, Cluster, wait_until
from held_store import HeldStore

SHARD = "w.safetensors"
PRELUDE = f"""
import contextlib, copy, multiprocessing, os, signal, subprocess, sys, threading, time
import chainload
late, other, small = sys.argv[1:]
def is_leased():
    return subprocess.run(["{BINARY}", "evict", "--dry-run", small], capture_output=True).returncode == 76
"""


@pytest.fixture
def start(cluster, held, monkeypatch):
    agent = cluster.add_agent(store=held.url)
    monkeypatch.setenv("CHAINLOAD_SOCKET", str(agent.socket))
    refs = [cluster.publish(name, {"config.json": b"{}", SHARD: name.encode()}) for name in ("late", "other")]
    refs.append(cluster.publish("small", {"a": b"a"}))
    wait_until(lambda: agent.command("ls").returncode == 0)

    def start(script, **kwargs):
        argv = [sys.executable, "-uc", PRELUDE + script, *refs]
        agent.children.append(subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, **kwargs))
        return agent.children[-1]

    return start


def test_a_daemon_that_closes_its_descriptors_keeps_its_lease_until_it_closes_that(start):
    daemon = start("""
model, parent = chainload.open(small), os.getpid()
number = model.fileno()
if os.fork():
    os._exit(0)
os.closerange(3, 999)
os.dup2(1, number)
while os.getppid() == parent:
    time.sleep(0.01)
print(is_leased())
model.close()
os.write(number, f"{is_leased()}".encode())
""")
    assert daemon.stdout.read() == "True\nFalse"


def test_a_daemon_under_run_that_closes_its_descriptors_keeps_its_lease(cluster):
    ref, agent = cluster.publish("m", {"a": b"a"}), cluster.add_agent()
    script = "import os; os.fork() and os._exit(0); os.closerange(3, 999); print(); os.read(0, 1)"
    command = agent.spawn("run", ref, "--", sys.executable, "-uc", script)
    with command.stdin:
        assert (command.stdout.readline(), command.wait()) == ("\n", 0)
        assert agent.command("evict", ref).returncode == 76


@pytest.mark.usefixtures("gates")
def test_closing_an_early_model_closes_no_file_of_a_daemons(
    start: Callable[..., subprocess.Popen[str]],
) -> None:
    daemon = start("""
model = chainload.open(late, early=True)
os.closerange(3, 999)
own = [os.dup(1) for _ in range(20)]
model.close()
print(all(map(os.fstat, own)))
""")
    assert daemon.stdout.read() == "True\n"


@pytest.mark.usefixtures("gates")
def test_a_failed_load_spares_a_reader_that_waits_for_another_version(
    cluster: Cluster, held: HeldStore, start: Callable[..., subprocess.Popen[str]]
) -> None:
    engine = start(f"""
unread = chainload.open(late, early=True)
print()
with contextlib.suppress(chainload.BadSource):
    unread.wait()
sound = chainload.open("{cluster.publish("sound", {"w.bin": b"sound"})}", early=True)
print()
subprocess.run(["cat", sound.path / "w.bin"])
""")
    assert engine.stdout.readline() == "\n"
    [source] = (it for it in cluster.store.rglob(SHARD) if it.read_bytes() == b"late")
    source.write_bytes(b"LATE")
    held.release(SHARD)
    assert engine.stdout.readline() == "\n"
    with pytest.raises(subprocess.TimeoutExpired):
        engine.wait(12)
    held.release_all()
    assert (engine.stdout.read(), engine.wait()) == ("sound", 0)


def test_closing_a_copy_of_a_model_ends_no_lease(start):
    engine = start("""
import pickle
model = chainload.open(small)
for twin in copy.copy(model), pickle.loads(pickle.dumps(model)):
    with twin:
        print(twin.names())
print(is_leased())
""")
    assert engine.stdout.read() == "['a']\n['a']\nTrue\n"


def test_a_lease_lasts_through_an_exec_that_was_imported_by_name(start):
    engine = start(f"""
from os import execv as become
chainload.open(small)
script = {PRELUDE!r} + "os.closerange(3, 999); print(is_leased())"
become(sys.executable, [sys.executable, "-c", script, *sys.argv[1:]])
""")
    assert engine.stdout.read() == "True\n"


def test_a_lease_lasts_through_a_native_exec_whose_program_closes_its_descriptors(start):
    engine = start(f"""
import ctypes
chainload.open(small)
script = {PRELUDE!r} + "print(is_leased()); os.closerange(3, 999); print(is_leased())"
ctypes.CDLL(None).execl(*map(os.fsencode, [*[sys.executable] * 2, "-c", script, *sys.argv[1:]]), None)
""")
    before, after = engine.stdout.read().split()
    assert before == "True"
    assert after == "True", "the lease ended"


def test_a_variable_that_was_emptied_lists_nothing(start, monkeypatch):
    monkeypatch.setenv("CHAINLOAD_ARRIVING", "")
    assert start("print(chainload.inherited())").stdout.read() == "[]\n"


@pytest.mark.parametrize("wait", ["chainload.open(late)", "shard.read_bytes()"], ids=["opening", "reading"])
def test_an_alarm_can_end_a_wait(start, wait):
    engine = start(f"""
shard = chainload.open(other, early=True).path / "{SHARD}"
def ring(*_):
    raise TimeoutError("mine")
signal.signal(signal.SIGALRM, ring)
try:
    signal.alarm(1)
    {wait}
except TimeoutError as error:
    print(error)
""")
    assert engine.communicate(timeout=60)[0] == "mine\n"


@pytest.mark.parametrize(
    ("seconds", "error"),
    [(2.1, "TimeoutError('mine')"), (0, "InterruptedError('mine')")],
    ids=["when the socket's own is due", "of another kind"],
)
def test_no_error_of_a_handler_passes_for_the_sockets(start, seconds, error):
    engine = start(f"""
model = chainload.open(late, early=True)
def ring(frame, event, called):
    if event == "c_call" and called.__name__ == "recv":
        time.sleep({seconds})
        raise {error}
try:
    sys.setprofile(ring)
    model.wait(30)
except OSError as error:
    print(error)
""")
    assert engine.stdout.read() == "mine\n"


def test_an_alarm_whose_error_has_a_number_ends_a_read(start):
    engine = start(f"""
shard = chainload.open(late, early=True).path / "{SHARD}"
def ring(*_):
    raise TimeoutError(62, "mine")
signal.signal(signal.SIGALRM, ring)
try:
    signal.alarm(1)
    shard.read_bytes()
except TimeoutError as error:
    print(error.strerror)
""")
    assert engine.communicate(timeout=60)[0] == "mine\n"
