"""What the tests of every source and store share."""

import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy
import pytest
import safetensors.numpy

import chainload

NO_SUCH_VERSION, BAD_REQUEST, BAD_DATA, DENIED = 66, 2, 65, 77


@pytest.fixture(autouse=True)
def agents_log_in(monkeypatch: pytest.MonkeyPatch) -> None:
    """For every test of a module that imports it."""
    monkeypatch.setenv("CHAINLOAD_SOURCES", "hf://,oci://,oci+http://")


def checkpoint(weight_bytes=3_000_000):
    weights = numpy.frombuffer(os.urandom(weight_bytes), numpy.uint8)
    return {
        "config.json": b'{"model_type": "bert"}',
        "model.safetensors": safetensors.numpy.save({"weights": weights}),
        "original/100% é.pth": os.urandom(300_001),
    }


def size(files):
    return sum(map(len, files.values()))


def read_folder(folder):
    return {str(it.relative_to(folder)): it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def load(agent, ref):
    with chainload.open(ref, socket=agent.socket, timeout=60) as model:
        return read_folder(model.path)


def load_on_a_fleet(cluster, ref, **flags):
    """What each of four agents in two racks gives its reader, when all load at once."""
    agents = [cluster.add_agent(domain, **flags) for domain in "aabb"]
    with ThreadPoolExecutor(len(agents)) as pool:
        return list(pool.map(lambda agent: load(agent, ref), agents))


def assert_fails(process, code, *phrases):
    assert process.returncode == code, process.stderr
    assert all(phrase in process.stderr for phrase in phrases), process.stderr


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextmanager
def service(argv, port, log):
    with log.open("w") as output, subprocess.Popen(argv, stdout=output, stderr=output) as process:
        try:
            while not is_listening(port):
                assert process.poll() is None, log.read_text()
                time.sleep(0.02)
            yield
        finally:
            process.kill()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def hanging(file, provoke):
    """Within this, someone is stuck reading `file`, as on a dead mount."""
    file.unlink(missing_ok=True)
    os.mkfifo(file)
    provoke()
    with file.open("w"):
        yield
