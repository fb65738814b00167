"""Real agent processes, from the binary that `CHAINLOAD_TEST_BINARY` names."""

import contextlib
import ctypes
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from held_store import HeldStore

BINARY = os.environ.get("CHAINLOAD_TEST_BINARY", "chainload")
os.environ["CHAINLOAD_ALLOW_VOLATILE_PINS"] = "true"  # The agents' state folders are in memory.

CLONE_NEWNS = 0x20000

# Agents that are root mount gates, which must not be seen outside the tests.
if ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--make-rshared", "/dev/shm"], check=True)  # With the tests' own containers.


def require(ability, is_there):
    """The one way to skip a test, as in testing/abilities: it fails unless the ability is waived."""
    if is_there:
        return
    if ability not in os.environ.get("CHAINLOAD_TEST_WITHOUT", "").split(","):
        pytest.fail(f"this test needs {ability}; to skip such tests, add it to CHAINLOAD_TEST_WITHOUT")
    with open(os.environ.get("CHAINLOAD_TEST_SKIPS", os.devnull), "a") as skips:
        print(os.environ["PYTEST_CURRENT_TEST"].split()[0], f"(needs {ability})", file=skips)
    pytest.skip(f"needs {ability}")


@contextlib.contextmanager
def known_bug(bug, reason):
    """The one way to expect a failure, as in testing/abilities: the block must fail, and say `reason`."""
    try:
        yield
    except AssertionError as failure:
        if reason not in str(failure):
            raise
    else:
        pytest.fail(f"this test of {bug} passes now: remove its mark, and its row in docs/known-issues.md")
    with open(os.environ.get("CHAINLOAD_TEST_KNOWN_BUGS", os.devnull), "a") as bugs:
        print(bug, os.environ["PYTEST_CURRENT_TEST"].split()[0], file=bugs)
    pytest.xfail(f"{bug}: {reason}")


class Agent:
    def __init__(self, cluster, name, domain, flags):
        self.dir = cluster.dir / name
        self.dir.mkdir()
        self.socket = flags.get("socket") or self.dir / "socket"
        options = {
            "node": name,
            "domain": domain,
            "listen": "127.0.0.1:0",
            "socket": self.socket,
            "store": cluster.store,
            "registry_dir": cluster.dir / "registry",
            "secret_file": cluster.secret,
            "state_dir": self.dir / "state",
            "ram_dir": self.dir / "ram",
            "ram_size": "256MB",
            "accel_size": 0,
            "disk_size": 0,
            **flags,
        }
        options = {flag: value for flag, value in options.items() if value is not None}
        self.argv = [BINARY, "agent", *(f"--{k.replace('_', '-')}={v}" for k, v in options.items())]
        self.children = []
        self.start()

    def start(self):
        """Most commands fail without an agent, so this waits for it, unless it is one that cannot start."""
        self.process = subprocess.Popen(self.argv)
        deadline = time.monotonic() + 20
        while self.process.poll() is None and not self.is_listening() and time.monotonic() < deadline:
            time.sleep(0.01)

    def is_listening(self) -> bool:
        with socket.socket(socket.AF_UNIX) as probe:
            probe.setblocking(False)
            return probe.connect_ex(str(self.socket)) == 0

    def kill(self):
        self.process.kill()
        self.process.wait()

    def command(self, verb, *args, **kwargs):
        argv = [BINARY, verb, "--socket", self.socket, *args]
        return subprocess.run(argv, stdout=subprocess.PIPE, text=True, **kwargs)

    def spawn(self, verb, *args, socket=None, launcher=(), **kwargs):
        """A command that is killed when the test ends."""
        argv = [*launcher, BINARY, verb, "--socket", socket or self.socket, *args]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.children.append(subprocess.Popen(argv, text=True, **pipes | kwargs))
        return self.children[-1]


class Cluster:
    def __init__(self, directory):
        self.dir = directory
        self.store = directory / "store"
        self.store.mkdir()
        self.secret = directory / "secret"
        self.secret.write_text(os.urandom(32).hex())
        self.secret.chmod(0o600)
        self.agents = []

    def publish(self, name, files):
        for path, content in files.items():
            (self.store / name / path).parent.mkdir(parents=True, exist_ok=True)
            (self.store / name / path).write_bytes(content)
        return self.index(self.store / name, name=name)

    def index(self, *args, **kwargs):
        published = self.try_index(*args, **kwargs)
        assert published.returncode == 0, published.stderr
        return published.stdout.split()[-1]

    def try_index(self, path, *flags, name="m", store=None):
        flags = ["--store", store or self.store, "--name", name, "--chunk-size", "256KiB", *flags]
        return self.command("publish", path, *flags)

    def command(self, *args, **kwargs):
        return subprocess.run([BINARY, *args], capture_output=True, text=True, **kwargs)

    def upload(self, name, folder):
        argv = [BINARY, "publish", folder, "--upload", "--store", self.store, "--name", name]
        return subprocess.check_output(argv, text=True).split()[-1]

    def add_agent(self, domain="rack", **flags):
        self.agents.append(Agent(self, f"node{len(self.agents)}", domain, flags))
        return self.agents[-1]


@pytest.fixture
def cluster(monkeypatch):
    # Not pytest's own directory, whose path can be too long for a socket.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if os.geteuid():  # `run --compile-cache` writes to such a user's home.
            monkeypatch.setenv("HOME", directory)
        cluster = Cluster(Path(directory))
        yield cluster
        for agent in cluster.agents:
            for process in agent.children:
                process.kill()
                process.wait()
            agent.kill()
        unmount_below(Path(directory))
        make_mutable(directory)


def unmount_below(folder: Path) -> None:
    for point in (line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()):
        if point.startswith(f"{folder}/"):
            subprocess.run(["umount", "--lazy", "--no-canonicalize", "--quiet", point])


def make_mutable(path):
    """A version that has readers may be immutable, which neither rot nor a reboot heeds."""
    subprocess.run(["chattr", "-Rf", "-i", os.path.realpath(path)])


@pytest.fixture
def gates():
    """For a test whose agents must be able to mount a gate. A bystander must come to no harm."""
    require("root", os.geteuid() == 0)
    require("fuse", os.access("/dev/fuse", os.W_OK))
    require("mount", subprocess.run(["unshare", "--mount", "true"]).returncode == 0)
    bystander = subprocess.Popen(["sleep", "infinity"], start_new_session=True)
    yield
    harm = os.waitid(os.P_PID, bystander.pid, os.WEXITED | os.WSTOPPED | os.WCONTINUED | os.WNOHANG)
    bystander.kill()
    bystander.wait()
    assert harm is None, "a bystander was stopped or killed"


@pytest.fixture
def held(cluster):
    store = HeldStore(cluster.store)
    yield store
    store.close()


def wait_until(condition):
    """The test's own timeout bounds it."""
    while not condition():
        time.sleep(0.002)
