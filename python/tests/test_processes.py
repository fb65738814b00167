"""Leases and late files, in a program that forks, has workers, threads or signal handlers, or is a daemon."""

import multiprocessing
import subprocess
import sys

import pytest
from conftest import BINARY, known_bug, wait_until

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
    with known_bug("W11g", "the lease ended"):
        assert after == "True", "the lease ended"


@pytest.mark.parametrize(
    "workers",
    [
        "pool = multiprocessing.get_context('fork').Pool(1)",
        "pool = multiprocessing.get_context('spawn').Pool(1)",
        "server = multiprocessing.get_context('forkserver'); it = server.Process(); it.start(); it.join()",
    ],
    ids=["fork", "spawn", "a fork server alone"],
)
def test_workers_from_before_an_early_opening_never_miss_a_file(start, held, workers):
    script = f"""
pool = None
{workers}
model = chainload.open(late, early=True)
with pool or server.Pool(1) as pool:
    print(pool.apply(os.path.isfile, [model.path / "{SHARD}"]))
"""
    engine = start(script, stderr=subprocess.STDOUT)
    assert "waiting for all the weights" in engine.stdout.readline()
    held.release_all()
    assert engine.stdout.read() == "True\n"


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_later_workers_see_a_late_file_and_pass_on_the_failure_of_its_load(cluster, start, held, method):
    engine = start(f"""
shard = chainload.open(late, early=True).path / "{SHARD}"
with multiprocessing.get_context("{method}").Pool(1) as pool:
    print(pool.apply(shard.is_file))
    try:
        pool.apply_async(shard.read_bytes).get(60)
    except chainload.WeightsLost:
        print("lost")
""")
    assert engine.stdout.readline() == "True\n"
    (cluster.store / "late" / SHARD).write_bytes(b"LATE")
    held.release_all()
    assert engine.stdout.read() == "lost\n"


def test_a_worker_that_imports_the_package_without_installing_it_sees_a_late_file(start):
    engine = start(f"""
shard = chainload.open(late, early=True).path / "{SHARD}"
script = "import os, sys; sys.path.append(sys.argv[1]); import chainload; print(os.path.isfile(sys.argv[2]))"
subprocess.run([sys.executable, "-Sc", script, os.path.dirname(chainload.__path__[0]), shard])
""")
    assert engine.stdout.read() == "True\n"


def test_the_pool_of_the_multiprocess_package_passes_on_a_failed_load_too(cluster, start, held, tmp_path):
    """That package is a copy of `multiprocessing`."""
    (tmp_path / "multiprocess").symlink_to(multiprocessing.__path__[0])
    script = f"""
from multiprocess.pool import ThreadPool
shard = chainload.open(late, early=True).path / "{SHARD}"
print()
with contextlib.suppress(chainload.WeightsLost):
    ThreadPool(1).apply_async(shard.read_bytes).get(60)
"""
    engine = start(script, cwd=tmp_path)
    assert engine.stdout.readline() == "\n"
    (cluster.store / "late" / SHARD).write_bytes(b"LATE")
    held.release_all()
    assert engine.wait() == 0


def test_earlier_workers_of_the_multiprocess_package_never_miss_a_file_either(start, held, tmp_path):
    (tmp_path / "multiprocess").symlink_to(multiprocessing.__path__[0])
    script = f"""
import multiprocess
with multiprocess.get_context("fork").Pool(1) as pool:
    print(pool.apply(os.path.isfile, [chainload.open(late, early=True).path / "{SHARD}"]))
"""
    engine = start(script, stderr=subprocess.STDOUT, cwd=tmp_path)
    assert "waiting for all the weights" in engine.stdout.readline()
    held.release_all()
    assert engine.stdout.read() == "True\n"


def test_a_variable_that_was_emptied_does_not_put_off_a_failure(cluster, start, held, monkeypatch):
    monkeypatch.setenv("CHAINLOAD_ARRIVING", "")
    engine = start(f"""
shard = chainload.open(late, early=True).path / "{SHARD}"
sleep, time.sleep = time.sleep, lambda seconds: sleep(seconds) if seconds < 1 else print("put off")
print()
with contextlib.suppress(chainload.WeightsLost):
    shard.read_bytes()
""")
    assert engine.stdout.readline() == "\n"
    (cluster.store / "late" / SHARD).write_bytes(b"LATE")
    held.release_all()
    assert (engine.stdout.read(), engine.wait()) == ("", 0)


def test_a_variable_that_was_emptied_lists_nothing(start, monkeypatch):
    monkeypatch.setenv("CHAINLOAD_ARRIVING", "")
    assert start("print(chainload.inherited())").stdout.read() == "[]\n"


def test_a_late_file_is_seen_from_a_working_directory_that_was_deleted(start, tmp_path):
    script = f"""
shard = os.path.relpath(chainload.open(late, early=True).path / "{SHARD}")
os.rmdir(os.getcwd())
print(os.path.isfile(shard))
"""
    assert start(script, cwd=tmp_path).stdout.read() == "True\n"


def test_a_thread_that_opens_early_while_another_does_gets_every_stand_in(start):
    # The first thread pauses when it has put in only the first of them, to let the second overtake it.
    engine = start(f"""
def second():
    model = chainload.open(other, early=True)
    print(os.access(model.path / "{SHARD}", os.R_OK))
thread = threading.Thread(target=second)
def pause(*_):
    if hasattr(os.stat, "chainload_awaited"):
        sys.setprofile(None)
        thread.start()
        thread.join(3)
sys.setprofile(pause)
chainload.open(late, early=True)
thread.join()
""")
    assert engine.stdout.read() == "True\n"


def test_a_signal_handler_sees_a_late_file_whatever_it_interrupts(start):
    engine = start(f"""
shard, seen = chainload.open(late, early=True).path / "{SHARD}", set()
signal.signal(signal.SIGUSR1, lambda *_: seen.add(os.access(shard, os.R_OK)))
sys.setprofile(lambda *_: signal.raise_signal(signal.SIGUSR1))
os.path.exists("/nothing")
sys.setprofile(None)
print(seen)
""")
    assert engine.stdout.read() == "{True}\n"


def test_a_process_that_is_out_of_descriptors_sees_a_late_file(start, held):
    engine = start(f"""
import resource
shard = chainload.open(late, early=True).path / "{SHARD}"
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
sys.addaudithook(lambda event, _: event == "socket.__new__" and print())
sys.exit(not os.path.isfile(shard))
""")
    assert engine.stdout.readline() == engine.stdout.readline() == "\n"
    held.release_all()
    assert engine.wait() == 0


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
def ring(frame, event, called):
    if event == "c_call" and called.__name__ == "recv":
        raise TimeoutError(62, "mine")
try:
    sys.setprofile(ring)
    shard.read_bytes()
except TimeoutError as error:
    print(error.strerror)
""")
    assert engine.communicate(timeout=60)[0] == "mine\n"
