"""An idle node reports its storage until the read that failed succeeds."""

import os
import threading
import time

from conftest import Cluster, wait_until
from server import Exchange, Server, served


def test_storage_that_gives_only_first_bytes_is_not_taken_for_mended(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(100_000)})

    def answer(exchange: Exchange) -> object:
        status, headers, body = served(exchange, cluster.store)
        return (403, {}, b"") if exchange.path == "/m/w.bin" and len(body) > 1 else (status, headers, body)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        assert agent.command("run", ref, "--", "true").returncode == 77
        due = time.monotonic() + 5
        time.sleep(20)
        wait_until(lambda: any(it.path == "/m/w.bin" and it.at > due for it in store.log))
        assert all("TROUBLE" in agent.command("status").stdout for _ in range(5))


def test_a_recheck_reads_little_of_a_large_chunk(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(256 << 10)})
    mended, sizes = threading.Event(), []

    def answer(exchange: Exchange) -> object:
        status, headers, body = served(exchange, cluster.store)
        if exchange.path == "/m/w.bin":
            if not mended.is_set():
                return 403, {}, b""
            sizes.append(len(body))
        return status, headers, body

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        assert agent.command("run", ref, "--", "true").returncode == 77
        time.sleep(20)
        mended.set()
        wait_until(lambda: sizes)
        assert max(sizes) <= 128 << 10
