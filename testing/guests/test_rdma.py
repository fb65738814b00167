"""Real agents on Soft-RoCE. That runs on each guest's second card, which carries nothing else."""

import json
import re
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from agent import TIER, Agent, Model, await_fleet, publish, start_fleet
from guest import Guest, together, until

RDMA = "--encrypt false --rdma rxe1"
# Emulation gives a guest a few MB/s, and a chunk of the usual size would be overdue.
SMALL = "--chunk-size 1MiB"
BY_RDMA, FAILURES = "rdma_received_bytes_total", "rdma_failures_total"
FROM_PEERS, FROM_STORAGE = (f'received_bytes_total{{source="{it}"' for it in ("domain", "storage"))
LIBRARY = "/usr/lib/x86_64-linux-gnu/libibverbs.so.1"


@pytest.fixture(scope="module")
def cards(guests: list[Guest]) -> None:
    add = "modprobe -a rdma_rxe ib_uverbs; for n in 0 1; do rdma link add rxe$n type rxe netdev eth$n; done"
    together(lambda it: it.run(add), guests)


@pytest.fixture(autouse=True)
def clear_links(guests: list[Guest], cards: None) -> Iterator[None]:
    yield
    together(lambda it: shape(it, ""), guests)


def shape(guest: Guest, netem: str) -> None:
    guest.run(f"tc qdisc replace dev eth1 root netem limit 100000 {netem}")


def card_bytes(agent: Agent, card: int = 1) -> int:
    return int(agent.guest.run(f"cat /sys/class/net/eth{card}/statistics/rx_bytes"))


def regions(agent: Agent) -> list[int]:
    """The size of each that is registered, as the kernel says."""
    return [it["mrlen"] for it in json.loads(agent.guest.run("rdma -j resource show mr") or "[]")]


def pinned_kib(agent: Agent) -> int:
    return int(agent.guest.run(f"awk '/VmPin/ {{ print $2 }}' /proc/{agent.pid}/status"))


def tier_bytes(agent: Agent) -> int:
    return int(agent.guest.run(f"df -B1 --output=used {TIER} | tail -n 1"))


def trouble(agent: Agent) -> str:
    return " ".join(agent.command("status").out.split())


def hold(agents: list[Agent], store: str, megabytes: int, flags: str = SMALL) -> Model:
    """Leaves a new model in the first agent's memory."""
    model = publish(agents[0].guest, store, megabytes, flags)
    agents[0].load(model)
    return model


@contextmanager
def loading(holder: Agent, fetcher: Agent, model: Model) -> Iterator[Future[None]]:
    """Gives a load at 2 MB/s, once some has come by RDMA. It must then end with every byte right."""
    shape(holder.guest, "rate 16mbit")
    with ThreadPoolExecutor() as pool:
        load = pool.submit(fetcher.load, model)
        assert until(lambda: fetcher.count(BY_RDMA)) < model.size / 2
        yield load
        load.result()


def test_every_byte_between_agents_goes_by_rdma_and_nothing_stays_pinned(
    agents: list[Agent], store: str
) -> None:
    model, before = publish(agents[0].guest, store, 40, SMALL), together(card_bytes, agents)
    start_fleet(agents, RDMA)
    together(lambda it: it.load(model), agents)
    for agent, earlier in zip(agents, before, strict=True):
        assert card_bytes(agent) - earlier >= agent.count(BY_RDMA) == agent.count(FROM_PEERS)
        assert (agent.count(FAILURES), pinned_kib(agent), regions(agent)) == (0, 0, [])
    assert sum(it.count(BY_RDMA) for it in agents) == 2 * model.size


@pytest.mark.parametrize("chunk", ["4MiB", "100000"])
def test_chunks_of_any_size_go_by_two_cards(agents: list[Agent], store: str, chunk: str) -> None:
    holder, fetcher = pair = agents[:2]
    start_fleet(pair, "--encrypt false --rdma rxe1,rxe0")
    model = hold(agents, store, 40 if chunk == "4MiB" else 8, f"--chunk-size {chunk}")
    before = [card_bytes(fetcher, it) for it in (0, 1)]
    fetcher.load(model)
    assert fetcher.count(BY_RDMA) == model.size
    assert min(card_bytes(fetcher, it) - before[it] for it in (0, 1)) > model.size / 12


def test_only_chunks_in_flight_are_pinned_and_keys_cover_no_more(agents: list[Agent], store: str) -> None:
    """To register a whole file would allocate all its pages, and expose chunks that are not verified."""
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model, seen = hold(agents, store, 30), set()
    with loading(holder, fetcher, model) as load:
        while not load.done():
            for agent in (holder, fetcher):
                sizes = regions(agent)
                assert len(sizes) <= 8
                seen |= {(agent, it) for it in sizes}
    assert {(holder, 1 << 20), (fetcher, 1 << 20)} <= seen
    assert {it[1] for it in seen} <= {1 << 20, 15_000_000 % (1 << 20), 32}


def test_no_memory_is_ever_opened_to_a_peers_write(agents: list[Agent], store: str) -> None:
    """A late WRITE could change even an immutable file. A probe logs the rights of each region."""
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 4)
    probes = """cd /sys/kernel/tracing; mountpoint -q . || mount -t tracefs trace .; cd $PWD
        echo 'p:rights/region ib_umem_get access=$arg4:u32' >kprobe_events; echo >trace
        echo 1 >events/rights/enable"""
    together(lambda it: it.guest.run(probes), agents[:2])
    agents[1].load(model)
    read = "cd /sys/kernel/tracing; echo 0 >events/rights/enable; cat trace; echo >kprobe_events"
    rights = [set(re.findall(r"access=(\d+)", it.guest.run(read))) for it in agents[:2]]
    remote_read, local_write = "4", "1"
    assert rights == [{remote_read}, {local_write}]


def test_reads_that_land_late_change_no_verified_chunk(agents: list[Agent], store: str) -> None:
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 20)
    with loading(holder, fetcher, model):
        shape(holder.guest, "delay 25s")
    before = card_bytes(fetcher)
    assert fetcher.count(FAILURES) and regions(fetcher) == []
    until(lambda: "backlog 0b" in holder.guest.run("tc -s qdisc show dev eth1"))
    assert card_bytes(fetcher) - before > 100_000
    fetcher.load(model)


def test_a_card_that_is_cut_in_mid_load_gives_way_to_tcp(agents: list[Agent], store: str) -> None:
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 30)
    with loading(holder, fetcher, model):
        shape(holder.guest, "loss 100%")
    assert fetcher.count(BY_RDMA) < fetcher.count(FROM_PEERS) == model.size
    assert "RDMA from 10.0.0.1:7400 failed, so it uses TCP" in trouble(holder)
    until(lambda: regions(holder) == regions(fetcher) == [])


def test_on_a_fabric_that_carries_nothing_storage_is_still_read_once(agents: list[Agent], store: str) -> None:
    start_fleet(agents, RDMA)
    model = hold(agents, store, 20)
    together(lambda it: shape(it.guest, "loss 100%"), agents)
    together(lambda it: it.load(model), agents[1:])
    for agent in agents[1:]:
        assert (agent.count(FROM_PEERS), agent.count(BY_RDMA)) == (model.size, 0)
        assert agent.count(FAILURES) > 0


def test_one_card_of_two_that_is_cut_leaves_the_rest_to_the_other(agents: list[Agent], store: str) -> None:
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], "--encrypt false --rdma rxe1,rxe0")
    model = hold(agents, store, 60)
    shape(holder.guest, "loss 100%")
    fetcher.load(model)
    assert fetcher.count(FAILURES) == 1 and fetcher.count(BY_RDMA) > model.size / 2


def test_a_load_goes_on_through_lost_packets(agents: list[Agent], store: str) -> None:
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 30)
    holder.guest.run("tc qdisc delete dev eth1 root || true")
    shape(holder.guest, "delay 2ms loss 0.1%")
    fetcher.load(model)
    assert "dropped 0," not in holder.guest.run("tc -s qdisc show dev eth1")
    assert fetcher.count(BY_RDMA) == model.size


@pytest.mark.parametrize("signal", ["KILL", "STOP"])
def test_a_load_outlives_its_source(agents: list[Agent], store: str, signal: str) -> None:
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 30)
    with loading(holder, fetcher, model):
        holder.signal(signal)
    assert fetcher.count(FROM_STORAGE) > 0
    until(lambda: regions(fetcher) == [])


def test_a_fetcher_that_is_killed_leaves_no_key_and_takes_up_its_load(
    agents: list[Agent], store: str
) -> None:
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 30)
    with loading(holder, fetcher, model):
        fetcher.kill()
        until(lambda: regions(holder) == [], seconds=20)
        fetcher.start(RDMA)
    assert 0 < fetcher.count(BY_RDMA) < model.size


def test_an_eviction_revokes_a_frozen_peers_keys_and_frees_the_memory(
    agents: list[Agent], store: str
) -> None:
    """Pins would keep the pages, and stale keys would read them, or break the queue pair."""
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 30)
    with loading(holder, fetcher, model):
        fetcher.signal("STOP")
        try:
            time.sleep(3)
            assert regions(holder) and pinned_kib(holder)
            until(lambda: holder.command(f"evict {model.version}").code == 0)
            until(
                lambda: holder.json("status --nodes guest1")["nodes"][0]["tiers"][0]["used_bytes"] == 0,
                seconds=30,
            )
            assert (regions(holder), pinned_kib(holder)) == ([], 0)
            assert tier_bytes(holder) < 1 << 20
        finally:
            fetcher.signal("CONT")
    assert fetcher.count(FROM_STORAGE) > 0


def test_a_read_into_pages_that_root_has_punched_out_is_fetched_again(
    agents: list[Agent], store: str
) -> None:
    """The READ succeeds, into pages that the file no longer has."""
    holder, fetcher = agents[:2]
    start_fleet(agents[:2], RDMA)
    model = hold(agents, store, 30)
    with loading(holder, fetcher, model):
        fetcher.signal("STOP")
        assert regions(fetcher)
        fetcher.guest.run(f"find {TIER} -size +10M -exec fallocate -p -o 0 -l 16M {{}} ';'")
        fetcher.signal("CONT")
    assert "a chunk failed its checksum" in trouble(holder)


RIGHTS = {
    "unit": "prlimit --memlock=unlimited setpriv --bounding-set -all",
    "chart": "prlimit --memlock=65536 setpriv --bounding-set -all,+ipc_lock",
}


@pytest.mark.parametrize("given_by", RIGHTS)
def test_the_rights_of_the_unit_or_the_chart_suffice(agents: list[Agent], store: str, given_by: str) -> None:
    together(lambda it: it.start(RDMA, RIGHTS[given_by]), agents[:2])
    await_fleet(agents[:2])
    model = hold(agents, store, 8)
    agents[1].load(model)
    assert agents[1].count(BY_RDMA) == model.size
    assert "char-infiniband_verbs" in (Path(__file__).parents[2] / "deploy/systemd/rdma.conf").read_text()
    assert "infiniband_verbs" in agents[1].guest.run("cat /proc/devices")


LACKS = {
    "flag": ("--encrypt false", "", "started without --rdma"),
    "device": ("--encrypt false --rdma mlx5_9", "", "not among the usable devices"),
    "library": (RDMA, f"unshare -m sh -c 'mount -B /dev/null {LIBRARY}; exec \"$@\"' -", "install rdma-core"),
    "memlock": (RDMA, "prlimit --memlock=65536 setpriv --bounding-set -ipc_lock", "limit on locked memory"),
}


@pytest.mark.parametrize("lack", LACKS)
def test_an_agent_that_lacks_something_loads_and_serves_by_tcp_and_says_why(
    agents: list[Agent], store: str, lack: str
) -> None:
    (sound, lacking), (flags, prefix, cause) = agents[:2], LACKS[lack]
    sound.start(RDMA)
    lacking.start(flags, prefix)
    await_fleet(agents[:2])
    for holder, fetcher in [(sound, lacking), (lacking, sound)]:
        model = hold([holder], store, 4)
        fetcher.load(model)
        assert fetcher.count(FROM_PEERS) == model.size
    assert sound.count(FAILURES) == 1 and cause in trouble(sound)
    failed = [it["check"] for it in findings(lacking) if it["verdict"] == "fail"]
    assert ("RDMA" in failed, "locked memory" in failed) == (lack in ("device", "library"), lack == "memlock")


def findings(agent: Agent) -> list[dict[str, str]]:
    return json.loads(agent.command("doctor --json").out)["findings"]


def test_doctor_finds_the_device_and_its_address(agents: list[Agent]) -> None:
    agents[1].start(RDMA)
    found = {it["check"]: it["found"] for it in findings(agents[1])}
    assert (found["RDMA"], found["locked memory"]) == ("rxe1 is up, at 10.0.1.2", "no limit")
