"""A server whose early load fails, and which turns to another version."""

import subprocess
import sys
from contextlib import suppress

import pytest
from conftest import Cluster, known_bug
from held_store import HeldStore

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
    with suppress(subprocess.TimeoutExpired):
        engine.wait(90)
    held.release_all()
    with known_bug("C22d", "it ended with -9"):
        assert engine.wait() == 0, f"it ended with {engine.returncode}"
