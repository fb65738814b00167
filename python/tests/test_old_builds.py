"""A Python that was built for old systems, as Conda's is, lacks the newer calls of `os` and `signal`."""

import subprocess
import sys

import pytest
from conftest import Cluster
from held_store import HeldStore

PRELUDE = """
import os, signal, sys
for module, name in (os, "memfd_create"), (os, "pidfd_open"), (signal, "pidfd_send_signal"):
    vars(module).pop(name, None)
import chainload
"""


def test_it_reads_ranges(cluster: Cluster) -> None:
    ref, agent = cluster.publish("m", {"w.bin": b"weights" * 100_000}), cluster.add_agent()
    code = """with chainload.open(sys.argv[1], socket=sys.argv[2], ranges={"w.bin": [(7, 14)]}) as part:
    print(bytes(part.read("w.bin", 7, 14)))"""
    assert (
        subprocess.check_output([sys.executable, "-c", PRELUDE + code, ref, agent.socket]) == b"b'weights'\n"
    )


@pytest.mark.usefixtures("gates")
def test_it_starts_early(cluster: Cluster, held: HeldStore) -> None:
    ref = cluster.publish("m", {"config.json": b"{}", "w.bin": b"weights"})
    agent = cluster.add_agent(store=held.url)
    code = """with chainload.open(sys.argv[1], socket=sys.argv[2], early=True) as model:
    print("started", flush=True)
    print((model.path / "w.bin").read_text())"""
    words = [sys.executable, "-c", PRELUDE + code, ref, agent.socket]
    agent.children.append(reader := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    assert reader.stdout and reader.stdout.readline() == "started\n"
    held.release_all()
    assert reader.communicate()[0] == "weights\n"
