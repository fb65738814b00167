"""Domains that do not feed each other still share `--max-storage-rate`."""

import os
import signal
import time

from conftest import Cluster, wait_until
from server import Exchange, Server, served

CHUNK = 256 << 10


def test_domains_share_the_cap_while_the_senior_that_counts_them_is_paused(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(40 * CHUNK)})
    with Server(lambda it: served(it, cluster.store)) as store:
        flags = {"store": store.url, "cross_domain": "false", "max_storage_rate": "2MiB"}
        senior = cluster.add_agent("first", **flags)
        wait_until(lambda: senior.command("status").stdout.startswith("1 node"))
        loaders = [cluster.add_agent(f"rack{number}", **flags) for number in range(6)]
        wait_until(lambda: all(it.command("status").stdout.startswith("7 nodes") for it in loaders))
        senior.process.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        for loader in loaders:
            loader.spawn("run", ref, "--", "true")
        # Besides the first two of each, these take 5 s of the cap.
        wait_until(lambda: sum(it.path == "/m/w.bin" for it in store.log) >= 52)
        senior.process.send_signal(signal.SIGCONT)
        assert time.monotonic() - began > 3


def test_a_domain_that_reads_alone_soon_has_the_cap_though_the_senior_is_paused(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(24 * CHUNK)})
    reads = []

    def answer(exchange: Exchange) -> object:
        if exchange.path == "/m/w.bin":
            reads.append(time.monotonic())
        return served(exchange, cluster.store)

    with Server(answer) as store:
        flags = {"store": store.url, "cross_domain": "false", "max_storage_rate": "3MiB"}
        senior = cluster.add_agent("first", **flags)
        wait_until(lambda: senior.command("status").stdout.startswith("1 node"))
        loader, *_ = [cluster.add_agent(f"rack{number}", **flags) for number in range(9)]
        wait_until(lambda: loader.command("status").stdout.startswith("10 nodes"))
        senior.process.send_signal(signal.SIGSTOP)
        code = loader.spawn("run", ref, "--", "true").wait(90)
        senior.process.send_signal(signal.SIGCONT)
        assert code == 0
        # The cap takes 2 s, and a frozen node may cost 10.
        assert reads[-1] - reads[0] < 12


def test_domains_go_on_sharing_the_cap_however_long_the_senior_is_paused(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(40 * CHUNK)})
    with Server(lambda it: served(it, cluster.store)) as store:
        flags = {"store": store.url, "cross_domain": "false", "max_storage_rate": "2MiB"}
        senior = cluster.add_agent("first", **flags)
        wait_until(lambda: senior.command("status").stdout.startswith("1 node"))
        loaders = [cluster.add_agent(f"rack{number}", **flags) for number in range(4)]
        wait_until(lambda: all(it.command("status").stdout.startswith("5 nodes") for it in loaders))
        senior.process.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        loads = [loader.spawn("run", ref, "--", "true") for loader in loaders]
        codes, took = [it.wait(90) for it in loads], time.monotonic() - began
        senior.process.send_signal(signal.SIGCONT)
    assert codes == [0] * 4
    assert took > 16, "the four copies take 20 s of the cap"
