"""A rollout leaves storage to servers that are waiting."""

import os
import threading
import time
from contextlib import ExitStack, nullcontext

import pytest
from conftest import Cluster, known_bug, wait_until
from server import Exchange, Server, served

CHUNK, SERVERS = 256 << 10, 3


@pytest.mark.parametrize("targets", [1, 12])
def test_waiting_servers_get_most_of_the_reads_beside_a_rollout(cluster: Cluster, targets: int) -> None:
    wanted = cluster.publish("wanted", {"w": os.urandom(72 * CHUNK)})
    staged = cluster.publish("staged", {"w": os.urandom(240 * CHUNK)})
    reads = list[str]()

    def slow_store() -> Server:
        """One for each node, so that a version's rate follows the number of its readers."""
        turn = threading.Lock()

        def answer(exchange: Exchange) -> object:
            if exchange.path.endswith("/w"):
                with turn:
                    time.sleep(0.15)
                    reads.append(exchange.path)
            return served(exchange, cluster.store)

        return Server(answer)

    with ExitStack() as stores:
        agents = [
            cluster.add_agent(domain, store=stores.enter_context(slow_store()).url, storage_readers=4)
            for domain in ["serving"] * SERVERS + ["staging"] * targets
        ]
        wait_until(
            lambda: all(it.command("status").stdout.startswith(f"{len(agents)} nodes") for it in agents)
        )
        agents[0].command("prefetch", staged, "--domains=staging", "--detach", check=True)
        wait_until(lambda: len(reads) >= 8)
        loads = [it.spawn("run", wanted, "--", "true") for it in agents[:SERVERS]]
        assert [it.wait() for it in loads] == [0] * SERVERS
    places = [at for at, path in enumerate(reads) if path == "/wanted/w"]
    ours, theirs = len(places), reads[places[0] : places[-1]].count("/staged/w")
    with known_bug("P26", "the rollout read") if targets > 1 else nullcontext():
        assert theirs < ours, f"the rollout read {theirs} chunks while the servers waited for {ours}"
