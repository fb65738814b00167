"""Which files an early start waits for."""

import threading

import pytest
from conftest import Cluster
from server import Exchange, Server, served

import chainload


def test_an_early_start_names_a_small_late_file_and_does_not_wait_for_a_large_one(cluster: Cluster) -> None:
    small, large = (cluster.publish(f"m{size}", {"late.novel": bytes(size)}) for size in [1000, 65 << 20])
    is_over = threading.Event()

    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        if exchange.path.endswith(".novel"):
            is_over.wait(120)
            return 503, {}, b""
        return served(exchange, cluster.store)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        with chainload.open(large, socket=agent.socket, early=True, timeout=60) as model:
            assert not model.has_arrived("late.novel")
        with pytest.raises(chainload.TimedOut, match="late.novel"):
            chainload.open(small, socket=agent.socket, early=True, timeout=2)
        is_over.set()
