"""A version whose storage hangs holds up no other."""

import itertools
import os
import threading
import time

from conftest import Cluster, wait_until
from server import Exchange, Server, served


def test_hung_reads_leave_buffers_for_another_prefetch(cluster: Cluster) -> None:
    refs, reads, hung, over = {}, itertools.count(), list[float](), threading.Event()
    for name, size in ("hung", 64 << 20), ("sound", 2 << 20):
        (cluster.store / name).write_bytes(os.urandom(size))
        words = ["publish", name, f"--name={name}", "--chunk-size=1MiB", f"--store={cluster.store}"]
        refs[name] = cluster.command(*words, check=True).stdout.strip()

    def answer(exchange: Exchange) -> tuple[int, dict[str, str], bytes]:
        if exchange.path == "/hung" and next(reads) >= 24:
            hung.append(time.monotonic())
            over.wait()
        return served(exchange, cluster.store)

    with Server(answer) as web:
        try:
            disk = {"disk_dir": cluster.dir / "disk", "disk_size": "100MB"}
            agent = cluster.add_agent(store=web.url, reserved_memory="80MB", **disk)
            agent.spawn("prefetch", refs["hung"], "--tier=disk")
            wait_until(lambda: hung and time.monotonic() - hung[-1] > 1)
            assert agent.command("prefetch", refs["sound"], "--tier=disk", "--timeout=12").returncode == 0
        finally:
            over.set()
