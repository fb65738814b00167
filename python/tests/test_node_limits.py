"""One node with many versions, requests, files or tensors."""

import contextlib
import ctypes
import itertools
import json
import os
import pickle
import resource
import select
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import BINARY, Agent, Cluster, known_bug, wait_until
from held_store import HeldStore
from test_raw_requests import reply, send

import chainload

IN_OPEN = 0x20


@contextlib.contextmanager
def opens_of(*files: Path) -> Iterator[int]:
    """A descriptor that is readable once any has been opened."""
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb") as events:
        assert files and all(libc.inotify_add_watch(events.fileno(), bytes(it), IN_OPEN) > 0 for it in files)
        yield events.fileno()


def run(agent: Agent, *words: str) -> int:
    code: int = agent.command("run", *words, "--timeout=30", "--", "true").returncode
    return code


def test_a_load_looks_into_no_idle_versions_leases(cluster: Cluster) -> None:
    agent, [idle, new] = cluster.add_agent(), [cluster.publish(it, {"w": it.encode()}) for it in "ab"]
    assert run(agent, idle) == 0
    wait_until(lambda: not json.loads(agent.command("ls", "--json").stdout)[0]["leased"])
    with opens_of(*agent.dir.glob("ram/*/*.*/lease")) as events:
        assert run(agent, new) == run(agent, new, "--only=w") == 0
        assert not select.select([events], [], [], 0)[0]
    with chainload.open(idle, socket=agent.socket):
        assert agent.command("evict", idle).returncode == 76


def test_a_cached_set_passes_those_that_wait_for_storage(cluster: Cluster, held: HeldStore) -> None:
    agent, late = cluster.add_agent(store=held.url), cluster.publish("late", {"w.bin": b"late"})
    model, draft = (cluster.publish(it, {"w": it.encode(), "x": b"x"}) for it in "ab")
    words = [model, "--only=w", f"--with=draft={draft}", "--no-wait"]
    assert run(agent, *words) == 0
    with contextlib.ExitStack() as stack:
        for _ in range(9):
            stack.enter_context(send(agent, op="load", model=late, **{"with": [draft] * 31})).recv(1)
        assert run(agent, *words) == 0


@pytest.mark.parametrize("padding", [70_000, 1_048_000])
def test_a_long_request_for_what_is_cached_passes_those_that_wait(
    cluster: Cluster, held: HeldStore, padding: int
) -> None:
    agent, late = cluster.add_agent(store=held.url), cluster.publish("late", {"w.bin": b"late"})
    cached, long = cluster.publish("a", {"w": b"a"}), {"part": {"only": ["w*"]}, "padding": " " * padding}
    assert run(agent, cached) == 0
    with contextlib.ExitStack() as stack:
        for _ in range(64):
            assert stack.enter_context(send(agent, op="load", model=late, **long)).recv(1)
        assert reply(send(agent, op="load", model=cached, **long))["event"] == "ready"
        # Those that wait have 64 MiB between them.
        assert bool(stack.enter_context(send(agent, op="load", model=late, **long)).recv(1)) == (
            padding < 1e6
        )


def test_a_file_is_mapped_once_however_many_of_its_bytes_are_kept(cluster: Cluster) -> None:
    content = os.urandom(100_000)
    agent, ref = cluster.add_agent(), cluster.publish("m", {"mapped-once": content})

    def mappings() -> int:
        return Path("/proc/self/maps").read_text().count("mapped-once")

    with chainload.open(ref, socket=agent.socket) as model:
        pieces = [model.read("mapped-once", at, at + 1000) for at in range(0, len(content), 1000)]
        assert b"".join(pieces) == content and mappings() == 1
        assert pickle.loads(pickle.dumps(model)).read("mapped-once", 5, 9) == content[5:9]
        own = model._map("mapped-once", 5000, 6000, is_writable=True)
        own[:] = bytes(1000)
        assert pieces[5] == content[5000:6000]
        del pieces, own
        assert mappings() == 0


def test_with_no_gate_paths_list_the_version_only_until_it_is_whole(
    cluster: Cluster, held: HeldStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    ref = cluster.publish("m", {f"{it}.bin": bytes([it]) for it in range(5)})
    with chainload.open(
        ref, socket=cluster.add_agent(store=held.url, gate="off").socket, early=True
    ) as model:
        held.release_all()
        os.fspath(model.path)
        monkeypatch.setattr(model, "names", lambda: pytest.fail("it lists them again"))
        with open(model.path / "3.bin", "rb") as file:
            assert file.read() == bytes([3])


def test_a_load_waits_while_the_agent_is_short_of_descriptors(cluster: Cluster) -> None:
    agent, ref = cluster.add_agent(), cluster.publish("m", {"w": b"w", "x": b"x"})
    assert run(agent, ref) == 0
    pid, limit = agent.process.pid, resource.prlimit(agent.process.pid, resource.RLIMIT_NOFILE)
    with send(agent, op="list") as client, client.makefile("rw") as lines:
        lines.readline()
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limit[1]))
        request = {"protocol": 1, "op": "load", "model": ref, "part": {"only": ["w"]}}
        print(json.dumps(request), file=lines, flush=True)
        # Ten seconds of reports count as waiting.
        said = next((it for it in itertools.islice(lines, 40) if '"progress"' not in it), "")
        assert '"error"' not in said, said
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
        assert '"ready"' in next(it for it in lines if '"progress"' not in it)


def test_more_versions_start_early_than_the_agent_has_descriptors_for(
    cluster: Cluster, held: HeldStore, gates: None
) -> None:
    agent = cluster.add_agent(store=held.url)
    resource.prlimit(agent.process.pid, resource.RLIMIT_NOFILE, (160, 160))
    refs = [cluster.publish(f"m{it}", {"w.bin": b"%d" % it}) for it in range(36)]
    runs = [agent.spawn("run", it, "--early", "--", "sh", "-c", "cat {}/w.bin") for it in refs]
    wait_until(
        lambda: any(it.poll() for it in runs) or "descriptors" in agent.command("status", "--json").stdout
    )
    held.release_all()
    assert [(it.stdout.read(), it.wait()) for it in runs] == [(str(it), 0) for it in range(36)]


@contextlib.contextmanager
def beside_waiting_sets(cluster: Cluster) -> Iterator[tuple[Agent, str, str]]:
    """An agent whose queued loads have all of this user's `--with` versions, and two cold ones that fit."""
    agent = cluster.add_agent(ram_size="6MB")
    served, large = (cluster.publish(it, {"w": os.urandom(3 << 20)}) for it in "ab")
    [cold, *small] = (cluster.publish(f"l{it}", {"w": bytes([it])}) for it in range(32))
    with chainload.open(served, socket=agent.socket), contextlib.ExitStack() as waiting:
        for _ in range(9):
            client = waiting.enter_context(send(agent, op="load", model=large, **{"with": small}))
            said = next(it for it in client.makefile() if "space" in it or "other loads" in it)
        assert "this user's other loads" in said
        yield agent, cold, small[0]


def test_no_wait_does_not_queue_behind_its_users_waiting_sets(cluster: Cluster) -> None:
    with beside_waiting_sets(cluster) as (agent, cold, small):
        assert run(agent, cold, f"--with=x={small}", "--no-wait") == 0


def test_nor_does_any_other_set_that_fits(cluster: Cluster) -> None:
    with (
        beside_waiting_sets(cluster) as (agent, cold, small),
        send(agent, op="load", model=cold, **{"with": [small]}) as client,
    ):
        said = next(it for it in client.makefile() if '"progress"' not in it or "other loads" in it)
        with known_bug("D506", "this user's other loads"):
            assert json.loads(said)["event"] == "ready", said


def test_a_restart_opens_no_file_of_a_version_that_is_immutable(cluster: Cluster, gates: None) -> None:
    agent, ref = cluster.add_agent(), cluster.publish("m", {f"f{it}": bytes([it]) for it in range(10)})
    with chainload.open(ref, socket=agent.socket) as model:
        agent.kill()
        with opens_of(*model.path.iterdir()) as events:
            agent.start()
            assert run(agent, ref) == 0
            with known_bug("D311", "it visits its files"):
                assert not select.select([events], [], [], 0)[0], "it visits its files"


@pytest.mark.parametrize("run_is_first", [True, False])
def test_a_killed_container_ends_though_its_reader_waits_for_a_file(
    cluster: Cluster, held: HeldStore, gates: None, run_is_first: bool
) -> None:
    ref, box = cluster.publish("m", {"config.json": b"{}", "w.bin": b"late"}), cluster.dir / "box"
    (connections := cluster.dir / "connections").mkdir()
    subprocess.run(["mount", "-t", "fusectl", "none", connections], check=True)

    def ends(folder: Path) -> bool:
        folder.mkdir(parents=True)
        agent = (
            f"agent --listen=127.0.0.1:0 --ram-dir={folder}/ram --state-dir={folder}/state --store={held.url}"
        )
        reader = f"run {ref} --early -- sh -c 'echo; exec cat {{}}/w.bin'"
        reader = f"exec {BINARY} {reader}" if run_is_first else f"{BINARY} {reader}; exit"
        script = f"export CHAINLOAD_SOCKET={folder}/socket; {BINARY} {agent} & {reader}"
        words = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", script]
        with subprocess.Popen(words, stdout=subprocess.PIPE) as container:
            assert container.stdout and container.stdout.readline()
            first = int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text())
            mounts = Path(f"/proc/{first}/mountinfo").read_text().splitlines()
            ours = {it.split()[2].split(":")[1] for it in mounts if f" {folder}/" in it and " fuse" in it}
            # For the gate to take the reader's call. If it has not, this try shows nothing.
            time.sleep(1)
            # A keeper with loads to follow asks the gate once `run` is dead, but is seldom killed just then.
            children = Path(f"/proc/{first}/task/{first}/children").read_text().split()
            told = [Path(f"/proc/{it}/environ").read_bytes() for it in children] if run_is_first else []
            has_loads = any(b"_CHAINLOAD_KEEPS=" in it and b"CHAINLOAD_ARRIVING=[]" not in it for it in told)
            os.kill(first, signal.SIGKILL)
            with contextlib.suppress(subprocess.TimeoutExpired):
                container.wait(3)
                return not has_loads
            # After a slow end, the connection's number may be another's.
            while not (stuck := waiting_in_a_gate(first)) and container.poll() is None:
                time.sleep(0.1)
            for number in ours if stuck else ():
                (connections / number / "abort").write_text("1")
            return not stuck

    with contextlib.nullcontext() if run_is_first else known_bug("D313", "it never ends"):
        assert all(ends(box / str(it)) for it in range(10)), "it never ends"


def waiting_in_a_gate(first: int) -> set[str]:
    """The names of such threads, in that process and its children."""
    names = set()
    with contextlib.suppress(OSError):
        lists = Path(f"/proc/{first}/task").glob("*/children")
        for process in [first, *" ".join(it.read_text() for it in lists).split()]:
            for thread in Path(f"/proc/{process}/task").iterdir():
                if "request_wait_answer" in (thread / "wchan").read_text():
                    names.add((thread / "comm").read_text().strip())
    return names
