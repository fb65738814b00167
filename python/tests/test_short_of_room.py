"""A node whose tier or agent has no room to spare."""

import mmap
import os
import resource
import time

import pytest
from conftest import Cluster, known_bug, wait_until
from held_store import HeldStore
from test_restores import insist

CAP = 16 << 20


def test_a_stalled_rollout_lets_an_older_one_in(cluster: Cluster, held: HeldStore) -> None:
    older, newer = (cluster.publish(it, {f"{it}.bin": os.urandom(10 << 20)}) for it in ["older", "newer"])
    agent = cluster.add_agent(store=held.url, ram_size=CAP)
    held.release("older.bin")

    def is_listed(ref: str) -> bool:
        return ref in agent.command("ls", "--json", check=True).stdout

    insist(agent, "prefetch", older)
    insist(agent, "prefetch", newer, "--detach")
    wait_until(lambda: is_listed(newer) and not is_listed(older))
    deadline = time.monotonic() + 20
    while not is_listed(older) and time.monotonic() < deadline:
        time.sleep(0.2)
    with known_bug("D16a", "kept out"):
        assert is_listed(older), "the older rollout is kept out"


def test_an_agent_outlives_a_failed_allocation(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("RUST_BACKTRACE", "0")  # Printing one with no memory can hang instead.
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    insist(agent, "run", ref, "--", "true")
    large = cluster.publish("large", {f"{it:0200}": b"w" for it in range(5000)})
    resource.prlimit(agent.process.pid, resource.RLIMIT_CORE, (0, 0))
    # Unlike a limit on address space, this also stops heaps that are reserved already.
    resource.prlimit(agent.process.pid, resource.RLIMIT_DATA, (mmap.PAGESIZE, mmap.PAGESIZE))
    with known_bug("D16b", "it has died"):
        for _ in range(20):
            load = agent.spawn("run", large, "--", "true")
            wait_until(lambda load=load: agent.process.poll() is not None or load.poll() is not None)
            assert agent.process.poll() is None, "it has died"


def test_a_failed_allocation_does_not_hang_an_agent_that_prints_backtraces(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RUST_BACKTRACE", "1")
    ref, agent = cluster.publish("m", {"w": b"weights"}), cluster.add_agent()
    insist(agent, "run", ref, "--", "true")
    large = cluster.publish("large", {f"{it:0200}": b"w" for it in range(5000)})
    resource.prlimit(agent.process.pid, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(agent.process.pid, resource.RLIMIT_DATA, (mmap.PAGESIZE, mmap.PAGESIZE))
    load, deadline = agent.spawn("run", large, "--", "true"), time.monotonic() + 45
    while agent.process.poll() is None and load.poll() is None:
        assert time.monotonic() < deadline, "it hangs"
        time.sleep(0.1)
