"""The room of a version whose gate cannot end."""

import os
import signal
import subprocess
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest
from conftest import Cluster, known_bug, wait_until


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


@pytest.mark.usefixtures("gates")
def test_it_is_not_used_before_it_is_free(cluster: Cluster) -> None:
    tiers = {name: cluster.dir / name for name in ("ram_dir", "accel_dir")}
    for folder in tiers.values():
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3300K,mode=755", "tier", folder], check=True)
    agent = cluster.add_agent(ram_size="3MB", accel_size="3MB", **tiers)
    old, new = (cluster.publish(name, {it: os.urandom(2_400_000) for it in "01"}) for name in "ab")
    reader = agent.spawn("run", old, "--", "sh", "-c", 'exec 7<"$0/0" 8<"$0/1"; echo; read _', "{}")
    assert reader.stdout.readline() == "\n"
    mounts = Path("/proc/self/mounts").read_text().splitlines()
    binds = any(f"{cluster.dir}/" in it and "/model/0 " in it for it in mounts)
    frozen = gates_of(cluster)
    assert frozen
    try:
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(map(has_stopped, frozen)))
        reader.stdin.close()
        done = agent.command("run", new, "--timeout=90", "--", "true", stderr=subprocess.PIPE)
    finally:
        for pid in frozen:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    # A gate that binds its files, as before Linux 6.9, keeps none open.
    with nullcontext() if binds else known_bug("D5g", "No space left on device"):
        assert done.returncode in (0, 124), done.stderr
