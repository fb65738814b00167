import gc
import os
import signal
import subprocess
import sys
import time

import pytest
from conftest import require, wait_until

import chainload

FILES = {"config.json": b"{}", "empty": b"", "shards/weights": os.urandom(3_000_000)}
IN_USE = 76


def contents(model):
    files = (path for path in model.path.rglob("*") if path.is_file())
    return {str(path.relative_to(model.path)): path.read_bytes() for path in files}


def test_the_block_has_exactly_the_files_and_holds_the_lease(cluster, monkeypatch):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    monkeypatch.setenv("CHAINLOAD_SOCKET", str(agent.socket))
    with chainload.open(ref) as model:
        assert contents(model) == FILES
        assert agent.command("evict", ref).returncode == IN_USE
    assert agent.command("evict", ref).returncode == 0
    with pytest.raises(ValueError, match="has ended"):
        model.fileno()


def test_keeping_only_the_path_keeps_the_lease(cluster):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    lease = chainload.open(ref, socket=agent.socket).fileno()
    gc.collect()
    assert agent.command("evict", ref).returncode == IN_USE
    os.close(lease)


def test_a_child_keeps_the_lease_until_it_is_killed(cluster):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    with chainload.open(ref, socket=agent.socket) as model:
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[model.fileno()])
    with child:
        assert agent.command("evict", ref).returncode == IN_USE
        child.kill()
    assert agent.command("evict", ref).returncode == 0


def test_a_load_reports_progress_and_outlasts_a_killed_agent(cluster):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent(max_storage_rate="1MB")
    killed_at = []

    def strike_once(progress):
        if not killed_at and 0 < progress.held_bytes < progress.total_bytes:
            killed_at.append(progress)
            agent.kill()
        elif progress.stage == "connecting" and agent.process.poll() is not None:
            agent.start()

    with chainload.open(ref, socket=agent.socket, on_progress=strike_once) as model:
        assert contents(model) == FILES
    assert killed_at[0].total_bytes == sum(map(len, FILES.values()))


def test_progress_gives_the_true_rate_and_reason_and_an_estimate(cluster):
    ref = cluster.publish("m", {"w": os.urandom(12_000_000)})
    agent, seen = cluster.add_agent(max_storage_rate="2MB"), []
    chainload.open(
        ref, socket=agent.socket, on_progress=lambda it: seen.append((time.monotonic(), it))
    ).close()
    moving = [(at, it) for at, it in seen if it.held_bytes]
    began, first = moving[0]
    # Against what this client saw arrive, so that a busy machine makes no difference.
    for at, it in moving[len(moving) // 2 :]:
        assert it.bytes_per_second == pytest.approx(
            (it.held_bytes - first.held_bytes) / (at - began), rel=0.4
        )
        assert "s left" in str(it)
    reasons = {it.waiting_for for _, it in moving}
    assert "storage, which --max-storage-rate holds back" in reasons
    assert not any("upstream" in str(reason) for reason in reasons)


def test_progress_says_when_storage_has_not_answered(cluster, held):
    ref = cluster.publish("m", {"w.safetensors": bytes(1000)})

    def release_once_told(progress):
        if progress.waiting_for == "storage to answer":
            assert progress.seconds_left is None
            held.release_all()

    chainload.open(
        ref, socket=cluster.add_agent(store=held.url).socket, on_progress=release_once_told, timeout=30
    )


def test_a_tag_resolves_through_the_agent_and_errors_say_what_to_do(cluster):
    ref, socket = cluster.publish("m", FILES), cluster.add_agent().socket
    cluster.command("tag", ref, "prod", "--store", cluster.store, check=True)
    assert chainload.resolve("m:prod", socket=socket) == chainload.resolve(ref[:14], socket=socket) == ref
    with pytest.raises(chainload.UnknownVersion, match="`chainload tag` sets one"):
        chainload.resolve("m:test", socket=socket)
    with pytest.raises(chainload.BadRequest, match="NAME:TAG"):
        chainload.resolve("m", socket=socket)
    with pytest.raises(chainload.BadRequest, match=r"chainload.resolve\('m:prod'\)"):
        chainload.open("m:prod", socket=socket)
    with pytest.raises(chainload.TimedOut, match="start `chainload agent`"):
        chainload.resolve("m:prod", socket=cluster.dir / "nothing", timeout=0.1)
    assert cluster.command("--version").stdout.split() == ["chainload", chainload.__version__]


def test_a_full_tier_refuses_or_queues_as_asked(cluster):
    first = cluster.publish("first", {"w": os.urandom(3_000_000)})
    second = cluster.publish("second", FILES)
    socket = cluster.add_agent(ram_size="4MB").socket
    with chainload.open(first, socket=socket) as occupant:
        with pytest.raises(chainload.NoRoom):
            chainload.open(second, socket=socket, wait_for_room=False)

        def make_room(progress):
            if progress.stage == "queued":
                occupant.close()

        with chainload.open(second, socket=socket, on_progress=make_room) as model:
            assert contents(model) == FILES


def test_each_refusal_has_its_own_exception(cluster):
    socket = cluster.add_agent(ram_size="4MB").socket
    large = cluster.publish("large", {"w": bytes(5_000_000)})
    changed = cluster.publish("changed", {"weights.bin": b"before"})
    (cluster.store / "changed/weights.bin").write_bytes(b"after!")

    with pytest.raises(chainload.BadRequest, match="exact version"):
        chainload.open("large", socket=socket)
    with pytest.raises(chainload.UnknownVersion):
        chainload.open("large@" + "0" * 64, socket=socket)
    with pytest.raises(chainload.TooLarge):
        chainload.open(large, socket=socket)
    with pytest.raises(chainload.TooLarge):
        chainload.open(changed, socket=socket, tier="accel")
    with pytest.raises(chainload.BadSource, match="weights.bin"):
        chainload.open(changed, socket=socket)


def test_a_timeout_covers_an_absent_agent_and_a_frozen_one(cluster):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    with pytest.raises(chainload.TimedOut, match="waiting for an agent at") as absent:
        chainload.open(ref, socket=cluster.dir / "nothing", timeout=0.3)
    assert absent.value.last.stage == "connecting"

    chainload.open(ref, socket=agent.socket).close()
    agent.process.send_signal(signal.SIGSTOP)
    os.waitpid(agent.process.pid, os.WUNTRACED)
    with pytest.raises(TimeoutError):
        chainload.open(ref, socket=agent.socket, timeout=0.3)


@pytest.mark.parametrize(
    "become",
    [
        # As native code would, unseen by our package. A shell script may redirect any low descriptor.
        """posix.execv("/bin/sh", ["sh", "-c", "exec 3>&- 4>&- 5>&- 6>&-; echo started; read _"])""",
        """os.execlp("env", "env", sys.executable, "-uc", os.environ["ENGINE"])""",
    ],
    ids=["natively", "and closes its descriptors"],
)
def test_a_launcher_that_becomes_its_engine_keeps_the_lease(cluster, become):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    launcher = f"import chainload, os, posix, sys; chainload.open(sys.argv[1], socket=sys.argv[2]); {become}"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    env = os.environ | {"ENGINE": "import os; os.closerange(3, 999); print('started'); os.read(0, 1)"}
    with subprocess.Popen([sys.executable, "-c", launcher, ref, agent.socket], env=env, **pipes) as engine:
        assert engine.stdout.readline() == b"started\n"
        assert agent.command("evict", ref).returncode == IN_USE
    assert agent.command("evict", ref).returncode == 0


def test_a_lease_lasts_through_an_exec_that_finds_no_agent(cluster):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    launcher = """
import chainload, os, sys
chainload.open(sys.argv[1], socket=sys.argv[2])
print("opened", flush=True); os.read(0, 1)
os.execl(sys.executable, "python", "-uc", "import os; os.closerange(3, 999); print('started'); os.read(0, 1)")
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([sys.executable, "-c", launcher, ref, agent.socket], **pipes) as engine:
        assert engine.stdout.readline() == b"opened\n"
        agent.kill()
        engine.stdin.write(b"\n")
        assert engine.stdout.readline() == b"started\n"
        agent.start()
        wait_until(lambda: agent.command("ls").returncode == 0)
        assert agent.command("evict", ref).returncode == IN_USE
    wait_until(lambda: agent.command("evict", ref).returncode == 0)


ENGINE = "import os; os.closerange(3, 999); print('started'); os.read(0, 1)"
# It says that it has started once its first thread has been gone for long enough to be missed.
WITHOUT_ITS_FIRST_THREAD = """
import ctypes, os, threading, time
def serve():
    while ") Z " not in open("/proc/self/stat").read():
        time.sleep(0.01)
    time.sleep(1); print("started"); os.read(0, 1); os._exit(0)
os.closerange(3, 999); threading.Thread(target=serve).start(); ctypes.CDLL(None).pthread_exit(0)
"""


@pytest.mark.parametrize("script", [ENGINE, WITHOUT_ITS_FIRST_THREAD], ids=["plain", "first thread ends"])
def test_a_lease_lasts_through_an_exec_that_the_agent_cannot_see(cluster, script):
    container = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    require("mount", subprocess.run([*container, "true"]).returncode == 0)
    ref, agent = cluster.publish("m", FILES), cluster.add_agent()
    agent.kill()
    agent.argv[:0] = container
    agent.start()
    launcher = """
import chainload, os, sys
chainload.open(sys.argv[1], socket=sys.argv[2])
os.execl(sys.executable, sys.executable, "-uc", sys.argv[3])
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", launcher, ref, agent.socket, script], **pipes) as engine:
        assert engine.stdout.readline() == b"started\n"
        assert agent.command("evict", ref).returncode == IN_USE
    wait_until(lambda: agent.command("evict", ref).returncode == 0)
