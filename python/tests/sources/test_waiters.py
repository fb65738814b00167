"""A load that succeeds alone succeeds beside any other on its node."""

import os
import threading
import time

import pytest
from conftest import Cluster, wait_until
from server import Exchange, Server, served

CHUNK = 256 << 10


@pytest.mark.parametrize("large", [["run", "--only=a.bin", "--", "true"], ["prefetch", "--tier=ram"]])
def test_a_small_part_does_not_wait_for_a_large_one(cluster, large):
    chunks, turn = 400, threading.Lock()
    ref = cluster.publish("m", {"a.bin": os.urandom(chunks * CHUNK), "z.bin": os.urandom(20 * CHUNK)})

    def answer(exchange):
        with turn:
            time.sleep(0.08)
        return served(exchange, cluster.store)

    def reads():
        return sum(it.path == "/m/a.bin" for it in store.log)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
        agent.spawn(large[0], ref, *large[1:])
        wait_until(reads)
        assert agent.command("run", ref, "--only=z.bin", "--", "true").returncode == 0
        assert reads() < chunks * 0.9


@pytest.mark.parametrize("fault", [503, "hang"])
@pytest.mark.parametrize("down_chunks", [20, 100], ids=["smaller", "alike"])
def test_a_sound_part_does_not_wait_for_anothers_file_that_is_down(cluster, fault, down_chunks):
    ref = cluster.publish("m", {"a.bin": os.urandom(down_chunks * CHUNK), "z.bin": os.urandom(100 * CHUNK)})
    asked, mended = threading.Event(), threading.Event()

    def answer(exchange):
        if exchange.path == "/m/a.bin" and not mended.is_set():
            asked.set()
            mended.wait(300 if fault == "hang" else 0)
            return 503, {}, b""
        return served(exchange, cluster.store)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        other = agent.spawn("run", ref, "--only=a.bin", "--", "true")
        wait_until(asked.is_set)
        sound = agent.command("run", ref, "--only=z.bin", "--timeout=60", "--", "true")
        mended.set()
        assert (sound.returncode, other.wait(60)) == (0, 0)


@pytest.mark.parametrize("is_prefetched", [False, True], ids=["alone", "prefetched"])
def test_a_small_part_does_not_wait_for_one_that_went_first_before_it_came(cluster, is_prefetched):
    sizes, turn = {"a.bin": 200, "b.bin": 200, "z.bin": 20}, threading.Lock()
    ref = cluster.publish("m", {name: os.urandom(chunks * CHUNK) for name, chunks in sizes.items()})

    def answer(exchange):
        with turn:
            time.sleep(0.08)
        return served(exchange, cluster.store)

    def reads(name):
        return sum(it.path == f"/m/{name}" for it in store.log)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
        agent.spawn("prefetch", ref, "--tier=ram")
        wait_until(lambda: reads("a.bin"))
        agent.spawn("run", ref, "--only=b.bin", "--", "true")
        wait_until(lambda: reads("b.bin"))
        if is_prefetched:
            assert agent.command("prefetch", ref, "--tier=ram", "--only=z.bin", "--detach").returncode == 0
            before = reads("b.bin")
            wait_until(lambda: reads("b.bin") > before + 20)
        assert agent.command("run", ref, "--only=z.bin", "--", "true").returncode == 0
        assert reads("b.bin") < 120, "it waited"


@pytest.mark.timeout(300)
def test_a_sound_part_does_not_wait_for_each_of_many_that_hang(cluster: Cluster) -> None:
    hung = {f"a{n}.bin": os.urandom(32 * CHUNK) for n in range(16)}
    ref = cluster.publish("m", hung | {"z.bin": os.urandom(80 * CHUNK)})
    asked, ended = set[str](), threading.Event()

    def answer(exchange: Exchange) -> object:
        if exchange.path.startswith("/m/a"):
            asked.add(exchange.path)
            ended.wait(300)
        return served(exchange, cluster.store)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url)
        for name in hung:
            agent.spawn("run", ref, f"--only={name}", "--", "true")
        wait_until(lambda: len(asked) > 1)
        sound = agent.command("run", ref, "--only=z.bin", "--timeout=60", "--", "true")
        ended.set()
    assert sound.returncode == 0, f"it exited with {sound.returncode}"


def test_a_small_part_does_not_wait_for_a_whole_load_into_another_tier(cluster: Cluster) -> None:
    chunks, turn = 200, threading.Lock()
    ref = cluster.publish("m", {"a.bin": os.urandom(chunks * CHUNK), "z.bin": os.urandom(4 * CHUNK)})

    def answer(exchange: Exchange) -> object:
        with turn:
            time.sleep(0.08)
        return served(exchange, cluster.store)

    def reads() -> int:
        return sum(it.path == "/m/a.bin" for it in store.log)

    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url, accel_dir=cluster.dir / "accel", accel_size="10MB")
        agent.spawn("run", ref, "--tier=ram", "--", "true")
        wait_until(reads)
        assert agent.command("run", ref, "--only=z.bin", "--tier=accel", "--", "true").returncode == 0
        assert reads() < chunks * 0.9, "it waited"


def test_a_part_that_is_asked_for_after_a_repair_does_not_inherit_the_failure(
    cluster: Cluster, capfd: pytest.CaptureFixture[str]
) -> None:
    other = cluster.publish("other", {"w.bin": os.urandom(200 * CHUNK)})
    is_over, is_mended = threading.Event(), threading.Event()

    def answer(exchange: Exchange) -> object:
        if exchange.path == "/other/w.bin":
            is_over.wait(0.05 if is_mended.is_set() else 0.5)
        is_missing = exchange.path == "/m/a.bin" and not is_mended.is_set()
        return (404, {}, b"") if is_missing else served(exchange, cluster.store)

    ref = cluster.publish("m", {name: os.urandom(CHUNK) for name in ("a.bin", "z.bin")})
    with Server(answer) as store:
        agent = cluster.add_agent(store=store.url, max_storage_rate="4MiB")
        loads = [agent.spawn("run", other, "--", "true")]
        wait_until(lambda: any(it.path == "/other/w.bin" for it in store.log))
        loads.append(agent.spawn("run", ref, "--", "true"))
        wait_until(lambda: "leaving the reads to others" in capfd.readouterr().err)
        is_mended.set()
        done = agent.command("run", ref, "--only=a.bin", "--", "true")
        is_over.set()
        for load in loads:
            load.kill()
    assert done.returncode == 0, done.stderr


def test_a_helper_looks_again_for_a_denied_load_that_begins_after_a_repair(cluster: Cluster) -> None:
    ref, is_mended = cluster.publish("m", {"a.bin": os.urandom(CHUNK)}), threading.Event()

    def answer(exchange: Exchange) -> object:
        is_missing = exchange.path == "/m/a.bin" and not is_mended.is_set()
        return (404, {}, b"") if is_missing else served(exchange, cluster.store)

    with Server(answer) as store, Server(lambda _: (403, {}, b"")) as denying:
        agents = [cluster.add_agent("rack", store=it.url) for it in (store, denying)]
        wait_until(lambda: all(it.command("status").stdout.startswith("2 nodes") for it in agents))
        assert agents[1].command("run", ref, "--", "true").returncode == 77
        is_mended.set()
        assert agents[1].command("run", ref, "--", "true").returncode == 0
