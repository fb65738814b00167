"""A read that another node of its domain outpaces twentyfold is taken back."""

import os
import time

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


def test_a_source_that_is_slow_for_all_is_read_once_beside_quick_ones(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w": os.urandom(512 << 10)})
    adapters = [cluster.publish(f"a{number}", {"w": os.urandom(1 << 20)}) for number in range(8)]

    def answer(exchange: Exchange) -> object:
        if exchange.path == "/m/w":
            return 307, {"Location": slow.url + exchange.path}, b""
        return served(exchange, cluster.store)

    with (
        Server(lambda it: served(it, cluster.store), bytes_per_second=25_000) as slow,
        Server(answer) as store,
    ):
        agents = [cluster.add_agent(store=store.url) for _ in range(2)]
        wait_until(lambda: all(it.command("status").stdout.startswith("2 nodes") for it in agents))
        loads = [it.spawn("run", ref, "--", "true") for it in agents]
        wait_until(lambda: slow.log)
        for adapter in adapters:
            assert agents[0].command("run", adapter, "--", "true").returncode == 0
            time.sleep(1)
        assert [it.wait(60) for it in loads] == [0, 0]
        assert slow.file_bytes() == 512 << 10
