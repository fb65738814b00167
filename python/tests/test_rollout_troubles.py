"""A rollout outlasts the troubles that pass, and is not replaced on a guess."""

import json
import threading
import time
from typing import Any

import pytest
from conftest import Agent, Cluster, wait_until
from held_store import HeldStore
from server import Exchange, Server, served


def status(agent: Agent) -> Any:
    return json.loads(agent.command("status", "--json").stdout)


def is_ready(agent: Agent, ref: str) -> bool:
    time.sleep(0.1)
    return any(it["model"] == ref and it["ready"] for it in json.loads(agent.command("ls", "--json").stdout))


def joined(agent: Agent) -> Agent:
    wait_until(lambda: agent.command("status").stdout.startswith("1 node"))
    return agent


@pytest.mark.parametrize("do_overlap", [False, True])
def test_a_stalled_reader_that_is_retried_stops_no_rollout(
    cluster: Cluster, held: HeldStore, do_overlap: bool
) -> None:
    stalled = cluster.publish("stalled", {"a": b"first", "w.bin": b"weights"})
    other, agent = cluster.publish("other", {"w": b"other"}), joined(cluster.add_agent(store=held.url))
    reader = agent.spawn("run", stalled, "--", "true")
    wait_until(lambda: stalled in agent.command("ls", "--json").stdout)
    prefetch, patience = agent.spawn("prefetch", other, "--timeout=80"), 5
    while prefetch.poll() is None:
        earlier, reader = reader, agent.spawn("run", stalled, "--", "true")
        time.sleep(patience)
        if not do_overlap:
            earlier.kill()
            time.sleep(1)
    assert prefetch.returncode == 0


def test_a_rollout_that_storage_refused_is_tried_again_unless_it_was_evicted(cluster: Cluster) -> None:
    evicted, kept = (cluster.publish(name, {"w": name.encode()}) for name in ("evicted", "kept"))
    refused = {"/evicted/w", "/kept/w"}
    with Server(lambda it: (403, {}, b"") if it.path in refused else served(it, cluster.store)) as server:
        agent = joined(cluster.add_agent(store=server.url))
        assert agent.command("prefetch", evicted).returncode != 0
        wait_until(lambda: agent.command("evict", evicted).returncode in (0, 66))
        assert agent.command("prefetch", kept).returncode != 0
        refused.clear()
        wait_until(lambda: is_ready(agent, kept))
        assert not is_ready(agent, evicted)


@pytest.mark.parametrize("accel_size", ["0", "2MB"])
def test_a_retry_takes_no_room_from_an_older_rollout(cluster: Cluster, accel_size: str) -> None:
    old, new = (cluster.publish(name, {"w": name.encode() * 1_000_000}) for name in ("old", "new"))
    clock, refused = (
        cluster.publish("clock", {"w": b"small"}),
        {"/old/w": 503, "/new/w": 403, "/clock/w": 403},
    )

    def answer(exchange: Exchange) -> Any:
        code = refused.get(exchange.path)
        return (code, {}, b"") if code else served(exchange, cluster.store)

    with Server(answer) as server:
        agent = joined(
            cluster.add_agent(
                store=server.url, ram_size="5MB", accel_dir=cluster.dir / "accel", accel_size=accel_size
            )
        )
        agent.command("prefetch", old, "--detach", check=True)
        assert agent.command("prefetch", new).returncode != 0
        del refused["/old/w"]
        wait_until(lambda: is_ready(agent, old))
        # This one fails later, so its retry is due later.
        assert agent.command("prefetch", clock).returncode != 0
        del refused["/clock/w"]
        wait_until(lambda: is_ready(agent, clock))
        assert is_ready(agent, old)


@pytest.mark.parametrize("do_both_fit", [True, False])
def test_a_retry_fetches_a_refused_manifest_to_see_whether_it_fits(
    cluster: Cluster, do_both_fit: bool
) -> None:
    old, new = (cluster.publish(name, {"w": name.encode() * 1_000_000}) for name in ("old", "new"))
    first, refused = joined(cluster.add_agent()), {new.split("@")[1]}
    for ref in (old, new):
        first.command("prefetch", ref, check=True)
    first.process.terminate()
    first.process.wait()

    def answer(exchange: Exchange) -> Any:
        is_refused = any(it in exchange.path for it in tuple(refused))
        return (403, {}, b"") if is_refused else served(exchange, cluster.store)

    with Server(answer) as server:
        agent = cluster.add_agent(store=server.url, ram_size="50MB" if do_both_fit else "5MB")
        wait_until(lambda: is_ready(agent, old) and "Forbidden" in agent.command("status").stdout)
        refused.clear()
        wait_until(lambda: is_ready(agent, new) or "an older rollout" in agent.command("status").stdout)
        assert is_ready(agent, old)
        assert is_ready(agent, new) == do_both_fit


@pytest.mark.parametrize("code", [403, 503])
def test_a_version_whose_file_is_in_doubt_replaces_no_rollout(cluster: Cluster, code: int) -> None:
    good = cluster.publish("m", {"w": b"good"})
    bad = cluster.publish("m", {"more": b"bad"})
    with Server(lambda it: (code, {}, b"") if it.path == "/m/more" else served(it, cluster.store)) as server:
        agent = joined(cluster.add_agent(store=server.url))
        agent.command("prefetch", good, check=True)
        assert agent.command("prefetch", bad, "--detach").returncode == 1
        assert [it["model"] for it in status(agent)["rollouts"]] == [good]


def test_a_far_store_is_given_the_time_to_say_whether_it_has_every_file(cluster: Cluster) -> None:
    good = cluster.publish("m", {"a": b"good"})
    new, last = cluster.publish("m", {f"w{it:04}": b"w" for it in range(1200)}), cluster.store / "m/w1199"

    def answer(exchange: Exchange) -> Any:
        time.sleep(0.15)
        return served(exchange, cluster.store)

    with Server(answer) as server:
        agent = joined(cluster.add_agent(store=server.url))
        agent.command("prefetch", good, check=True)
        last.unlink()
        assert agent.command("prefetch", new, "--detach").returncode == 65
        assert [it["model"] for it in status(agent)["rollouts"]] == [good]
        last.write_bytes(b"w")
        agent.command("prefetch", new, "--detach", check=True)


def test_of_two_retries_the_newer_is_staged_though_its_manifest_comes_later(cluster: Cluster) -> None:
    old, new = (cluster.publish(name, {"w": name.encode() * 1_000_000}) for name in ("old", "new"))
    first, mended, has_old_begun = joined(cluster.add_agent()), threading.Event(), threading.Event()
    for ref in (old, new):
        first.command("prefetch", ref, check=True)
    first.process.terminate()
    first.process.wait()

    def answer(exchange: Exchange) -> Any:
        if not mended.is_set():
            return 403, {}, b""
        if exchange.path == "/old/w":
            has_old_begun.set()
        if new.split("@")[1] in exchange.path:
            has_old_begun.wait(5)
        return served(exchange, cluster.store)

    with Server(answer) as server:
        agent = cluster.add_agent(store=server.url, ram_size="5MB")
        wait_until(lambda: agent.command("status").stdout.count("cannot stage") == 2)
        mended.set()
        wait_until(lambda: is_ready(agent, new) or "an older rollout" in agent.command("status").stdout)
        assert is_ready(agent, new), "the older has its room"
