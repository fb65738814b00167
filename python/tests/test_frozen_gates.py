"""The room of a version whose gate cannot end."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import Cluster, wait_until


def gates_of(cluster: Cluster) -> list[int]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            files = (it.readlink() for it in (process / "fd").iterdir())
            is_gate = (process / "comm").read_bytes() == b"model-gate\n"
            if is_gate and any(it.is_relative_to(cluster.dir) for it in files):
                found.append(int(process.name))
    return found


def has_stopped(pid: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return all("(stopped)" in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status"))
    return False


@contextmanager
def frozen_gates(cluster: Cluster) -> Iterator[None]:
    frozen = gates_of(cluster)
    assert frozen
    try:
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(map(has_stopped, frozen)))
        yield
    finally:
        for pid in frozen:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


@pytest.mark.usefixtures("gates", "capfd")
@pytest.mark.parametrize("loss", ["eviction", "trim"])
def test_it_is_not_used_before_it_is_free(cluster: Cluster, loss: str) -> None:
    tiers = {name: cluster.dir / name for name in ("ram_dir", "accel_dir")}
    for folder in tiers.values():
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3300K,mode=755", "tier", folder], check=True)
    agent = cluster.add_agent(ram_size="3MB", accel_size="3MB", **tiers)
    old, new = (
        cluster.publish(name, {it: os.urandom(2_400_000) for it in "01"} | {"2": b"2"}) for name in "ab"
    )
    reader = agent.spawn("run", old, "--", "sh", "-c", 'exec 7<"$0/0" 8<"$0/1"; echo; read _', "{}")
    assert reader.stdout.readline() == "\n"
    if loss == "trim":
        assert agent.spawn("run", old, "--only=2", "--", "sh", "-c", "echo; read _").stdout.readline() == "\n"
    # Unlike `readouterr`, this loses no line that comes meanwhile.
    log = Path(f"/proc/{agent.process.pid}/fd/2").read_text
    with frozen_gates(cluster):
        reader.stdin.close()
        load = agent.spawn("run", new, "--timeout=90", "--", "true")
        # A gate that binds its files, as before Linux 6.9, keeps none open.
        wait_until(lambda: load.poll() is not None or "a stopped gate keeps" in log())
        assert load.poll() is not None or "fetching model=b@" not in log(), "it would stall its chain"
    assert load.wait() == 0, log()
    assert "full below its cap" not in log()


@pytest.mark.usefixtures("gates")
def test_no_wait_does_not_wait_for_a_trim_that_fails(cluster: Cluster) -> None:
    agent = cluster.add_agent(ram_size="3MB", accel_size="3MB", accel_dir=cluster.dir / "accel")
    old, new = (
        cluster.publish(name, {it: os.urandom(2_400_000) for it in "01"} | {"2": b"2"}) for name in "ab"
    )
    reader = agent.spawn("run", old, "--", "sh", "-c", 'exec 7<"$0/0" 8<"$0/1"; echo; read _', "{}")
    assert reader.stdout.readline() == "\n"
    assert agent.spawn("run", old, "--only=2", "--", "sh", "-c", "echo; read _").stdout.readline() == "\n"
    with frozen_gates(cluster):
        reader.stdin.close()
        reader.wait()
        # A gate that binds its files keeps none open.
        assert agent.command("run", new, "--no-wait", "--timeout=40", "--", "true").returncode in (0, 75)
    agent.command("run", new, "--timeout=40", "--", "true", check=True)
