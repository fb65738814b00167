"""A server whose early load fails, and which turns to another version."""

import subprocess
import sys
from pathlib import Path

import pytest
from conftest import Cluster
from held_store import HeldStore

from chainload._early.watcher import _may_be_in_fuse

SHARD = "w.safetensors"
ENGINE = """
import contextlib, subprocess, sys, chainload
failing = chainload.open(sys.argv[1], socket=sys.argv[3], early=True)
print(failing.path)
with contextlib.suppress(chainload.BadSource):
    failing.wait()
sound = chainload.open(sys.argv[2], socket=sys.argv[3], early=True)
print()
subprocess.run(["cat", sound.path / "w.bin"])
"""
WAITER = f"""
import subprocess, sys, chainload
failing = chainload.open(sys.argv[1], socket=sys.argv[2], early=True)
print()
subprocess.run(["unshare", "--pid", "--kill-child", "--mount-proc", "cat", failing.path / "{SHARD}"])
"""


@pytest.mark.usefixtures("gates")
def test_it_is_spared_though_another_process_waits_for_the_failed_one(
    cluster: Cluster, held: HeldStore
) -> None:
    agent = cluster.add_agent(store=held.url)
    refs = (
        cluster.publish("late", {"config.json": b"{}", SHARD: b"late"}),
        cluster.publish("sound", {"w.bin": b"sound"}),
    )
    engine = subprocess.Popen(
        [sys.executable, "-uc", ENGINE, *refs, agent.socket], stdout=subprocess.PIPE, text=True
    )
    agent.children.append(engine)
    agent.children.append(subprocess.Popen(["cat", f"{engine.stdout.readline().strip()}/{SHARD}"]))
    (cluster.store / "late" / SHARD).write_bytes(b"LATE")
    held.release(SHARD)
    assert engine.stdout.readline() == "\n"
    with pytest.raises(subprocess.TimeoutExpired):
        engine.wait(20)
    held.release_all()
    assert (engine.stdout.read(), engine.wait()) == ("sound", 0)


@pytest.mark.usefixtures("gates")
def test_the_gate_knows_a_waiter_that_has_another_id_in_its_container(
    cluster: Cluster, held: HeldStore
) -> None:
    agent = cluster.add_agent(store=held.url)
    ref = cluster.publish("late", {"config.json": b"{}", SHARD: b"late"})
    argv = [sys.executable, "-uc", WAITER, ref, agent.socket]
    engine = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    agent.children.append(engine)
    assert engine.stdout.readline() == "\n"
    (cluster.store / "late" / SHARD).write_bytes(b"LATE")
    held.release(SHARD)
    assert "that will not come" in engine.communicate(timeout=90)[1] and engine.returncode


@pytest.mark.parametrize(
    ("place", "state", "may_be"),
    [("request_wait_answer", "S", True), ("0", "S", True), ("0", "R", False), ("do_select", "S", False)],
)
def test_a_sleeping_thread_may_be_in_a_gate_unless_the_kernel_names_another_place(
    tmp_path: Path, place: str, state: str, may_be: bool
) -> None:
    (tmp_path / "wchan").write_text(place)
    (tmp_path / "stat").write_text(f"7 (a) S) {state} 1")
    assert _may_be_in_fuse(tmp_path) == may_be
