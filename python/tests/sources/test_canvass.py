"""A load that its own storage refuses fails only if no other node can read for it."""

import os
import signal
import threading
import time

import pytest
from conftest import Cluster, wait_until
from server import Exchange, Server, served


@pytest.mark.parametrize(
    ("fault", "domain", "in_parts"),
    [
        ("restart", "rack", False),
        ("restart", "other", False),
        ("pause", "rack", False),
        ("restart", "rack", True),
    ],
)
def test_a_denied_load_waits_for_its_lender_to_come_back(
    cluster: Cluster, fault: str, domain: str, in_parts: bool
) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(10 << 20)} | ({"x.bin": b"x"} if in_parts else {}))
    turn, back, passed = threading.Lock(), threading.Event(), []

    def answer(exchange: Exchange) -> object:
        if exchange.path == "/m/w.bin":
            with turn:
                back.wait(0.1 if len(passed) < 20 else 60)
                passed.append(exchange)
        return served(exchange, cluster.store)

    with Server(answer) as store, Server(lambda _: (403, {}, b"")) as denying:
        lender, denied = cluster.add_agent(store=store.url), cluster.add_agent(domain, store=denying.url)
        wait_until(lambda: denied.command("status").stdout.startswith("2 nodes"))
        load = denied.spawn("run", ref, *["--only=w.bin"] * in_parts, "--", "true")
        wait_until(lambda: len(passed) == 20)
        lender.process.send_signal(signal.SIGSTOP)
        if fault == "restart":
            lender.kill()
        back.set()
        if in_parts:
            denied.spawn("run", ref, "--only=x.bin", "--", "true")
        time.sleep(10)
        if fault == "restart":
            lender.start()
        lender.process.send_signal(signal.SIGCONT)
        assert load.wait(90) == 0


def test_a_denied_load_waits_for_a_lender_whose_store_has_become_slow(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(10 << 20)})
    turn, paused, passed = threading.Lock(), threading.Event(), []

    def answer(exchange: Exchange) -> object:
        if exchange.path == "/m/w.bin":
            with turn:
                paused.wait(0.1 if len(passed) < 20 else 60)
                passed.append(exchange)
        elif paused.is_set() and "/versions/" in exchange.path:
            time.sleep(4)
        return served(exchange, cluster.store)

    with Server(answer) as store, Server(lambda _: (403, {}, b"")) as denying:
        lender, denied = cluster.add_agent(store=store.url), cluster.add_agent(store=denying.url)
        wait_until(lambda: denied.command("status").stdout.startswith("2 nodes"))
        load = denied.spawn("run", ref, "--", "true")
        wait_until(lambda: len(passed) == 20)
        # So that the load's first question, which may be its last, meets the slow store.
        lender.process.send_signal(signal.SIGSTOP)
        paused.set()
        time.sleep(10)
        lender.process.send_signal(signal.SIGCONT)
        assert load.wait(90) == 0


def test_a_part_does_not_fail_for_the_lost_file_of_another_on_its_node(cluster: Cluster) -> None:
    def lacking(*names: str) -> Server:
        return Server(lambda it: (404, {}, b"") if it.path.endswith(names) else served(it, cluster.store))

    with lacking("z.bin") as store, lacking("z.bin", "m.bin") as mirror:
        first, both, *_ = [cluster.add_agent(store=it.url) for it in [mirror] * 4 + [store]]
        wait_until(lambda: both.command("status").stdout.startswith("5 nodes"))
        for name in "abc":
            ref = cluster.publish(name, {"m.bin": os.urandom(2 << 20), "z.bin": os.urandom(1 << 20)})
            loads = []
            for agent, file in [(first, "z.bin"), (both, "m.bin"), (both, "z.bin")]:
                loads.append(agent.spawn("run", ref, f"--only={file}", "--", "true"))
                time.sleep(0.3)
            assert [it.wait(90) for it in loads] == [65, 0, 65]


def test_a_denied_load_does_not_fail_on_answers_from_an_outage_that_has_ended(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"w.bin": os.urandom(10 << 20)})
    turn, down, passed = threading.Lock(), threading.Event(), []

    def lend(exchange: Exchange) -> object:
        with turn:
            if exchange.path == "/m/w.bin" and len(passed) < 30:
                # The denial must be too old to fail the load during the outage.
                time.sleep(0.45)
                passed.append(exchange)
                if len(passed) == 30:
                    down.set()
        return (503, {}, b"") if down.is_set() else served(exchange, cluster.store)

    def deny(_: Exchange) -> object:
        return 503 if down.is_set() else 403, {}, b""

    with Server(lend) as store, Server(deny) as denying:
        _, denied = cluster.add_agent(store=store.url), cluster.add_agent(store=denying.url)
        wait_until(lambda: denied.command("status").stdout.startswith("2 nodes"))
        load = denied.spawn("run", ref, "--", "true")
        assert down.wait(90)
        time.sleep(18)
        down.clear()
        assert load.wait(90) == 0


def test_a_sound_part_does_not_wait_for_a_bad_ones_lost_supplier(cluster: Cluster) -> None:
    sizes = {"a.bin": 1000, "m.bin": 1000, "z.bin": 20 << 20}
    ref = cluster.publish("m", {name: os.urandom(size) for name, size in sizes.items()})
    (cluster.store / "m/m.bin").write_bytes(os.urandom(1000))
    turn, gone = threading.Lock(), threading.Event()

    def answer(exchange: Exchange) -> object:
        if exchange.path == "/m/z.bin":
            with turn:
                gone.wait(0.4)
                time.sleep(0.1)
        return served(exchange, cluster.store)

    with Server(answer) as store:
        agent, supplier = cluster.add_agent(store=store.url), cluster.add_agent(store=store.url)
        wait_until(lambda: agent.command("status").stdout.startswith("2 nodes"))
        assert supplier.command("run", ref, "--only=a.bin", "--", "true").returncode == 0
        sound = agent.spawn("run", ref, "--only=z.bin", "--", "true")
        wait_until(lambda: any(it.path == "/m/z.bin" for it in store.log))
        assert agent.command("run", ref, "--only=a.bin", "--", "true").returncode == 0
        supplier.kill()
        gone.set()
        began = time.monotonic()
        agent.spawn("run", ref, "--only=m.bin", "--", "true")
        assert sound.wait(90) == 0
        # Storage takes 8 s, and a dead node may cost 10.
        assert time.monotonic() - began < 18, "held up"


def test_a_denied_node_borrows_a_sound_part_beside_one_that_nobody_can_read(cluster: Cluster) -> None:
    ref = cluster.publish("m", {"a.bin": os.urandom(4 << 20), "z.bin": os.urandom(48 << 20)})

    def answer(exchange: Exchange) -> object:
        time.sleep(0.05)
        return (503, {}, b"") if exchange.path == "/m/a.bin" else served(exchange, cluster.store)

    with Server(answer) as store, Server(lambda _: (403, {}, b"")) as denying:
        for _ in range(3):
            cluster.add_agent(store=store.url)
        denied = cluster.add_agent(store=denying.url)
        wait_until(lambda: denied.command("status").stdout.startswith("4 nodes"))
        stuck = denied.spawn("run", ref, "--only=a.bin", "--", "true")
        wait_until(lambda: sum(it.path == "/m/a.bin" for it in store.log) >= 16)
        sound, deadline = denied.spawn("run", ref, "--only=z.bin", "--", "true"), time.monotonic() + 70
        while sound.poll() is None:
            assert time.monotonic() < deadline, "the sound part is starved"
            if stuck.poll() is not None:
                stuck = denied.spawn("run", ref, "--only=a.bin", "--", "true")
            time.sleep(0.01)
        assert sound.returncode == 0
