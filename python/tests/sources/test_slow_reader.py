"""A read that another node of its domain outpaces twentyfold is taken back."""

import os

import pytest
from conftest import Cluster, wait_until
from server import Exchange, Server, served


@pytest.mark.parametrize("loaders", [3, 1], ids=["head", "lender"])
def test_nobody_waits_for_a_node_that_reads_storage_slowly(cluster: Cluster, loaders: int) -> None:
    ref = cluster.publish("m", {"w": os.urandom(12 << 20)})

    def answer(exchange: Exchange) -> object:
        return served(exchange, cluster.store)

    # A chunk takes the slow one over a minute.
    with Server(answer, bytes_per_second=500_000) as quick, Server(answer, bytes_per_second=4000) as slow:
        agents = [cluster.add_agent(store=it.url) for it in (quick, quick, slow)]
        wait_until(lambda: all(it.command("status").stdout.startswith("3 nodes") for it in agents))
        loads = [it.spawn("run", ref, "--", "true") for it in agents[:loaders]]
        assert [it.wait(50) for it in loads] == [0] * loaders
