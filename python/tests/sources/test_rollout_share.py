"""A rollout leaves storage to servers that are waiting."""

import os
import threading
import time
from contextlib import ExitStack

import pytest
from conftest import Agent, Cluster, wait_until
from server import Exchange, Server, served

CHUNK, SERVERS, ROUNDS = 256 << 10, 3, 4


@pytest.mark.parametrize(("targets", "rollouts"), [(1, 1), (12, 1), (12, 2)])
def test_waiting_servers_get_most_of_the_reads_beside_a_rollout(
    cluster: Cluster, targets: int, rollouts: int
) -> None:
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
        # On a busy machine a rollout may be slow for other reasons, so one fair round proves little.
        for number in range(ROUNDS if targets > 1 else 1):
            ours, theirs = race(cluster, agents, reads, number, rollouts)
            assert theirs < ours, f"the rollout read {theirs} chunks while the servers waited for {ours}"


def race(
    cluster: Cluster, agents: list[Agent], reads: list[str], number: int, rollouts: int
) -> tuple[int, int]:
    """How many chunks were read for the servers, and how many for rollouts meanwhile."""
    wanted = cluster.publish(f"wanted{number}", {"w": os.urandom(72 * CHUNK)})
    names = [f"staged{number}-{it}" for it in range(rollouts)]
    staged = [cluster.publish(it, {"w": os.urandom(240 * CHUNK)}) for it in names]
    for version in staged:
        agents[0].command("prefetch", version, "--domains=staging", "--detach", check=True)
    wait_until(lambda: all(reads.count(f"/{it}/w") >= 8 for it in names))
    loads = [it.spawn("run", wanted, "--", "true") for it in agents[:SERVERS]]
    assert [it.wait() for it in loads] == [0] * SERVERS
    for version in staged:
        agents[0].command("prefetch", version, "--cancel", check=True)
    places = [at for at, path in enumerate(reads) if path == f"/wanted{number}/w"]
    return len(places), sum(path.startswith("/staged") for path in reads[places[0] : places[-1]])
