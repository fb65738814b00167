"""Who gets --max-storage-rate. A read that fails is paid for only if storage sent some of it."""

import os
import time

from conftest import Cluster, known_bug, wait_until
from server import Exchange, Server, served

CAP = 2_000_000


def test_versions_that_storage_refuses_leave_the_cap_to_a_sound_one(cluster: Cluster) -> None:
    def answer(exchange: Exchange) -> object:
        is_refused = exchange.path.startswith("/refused")
        return (503, {}, b"") if is_refused else served(exchange, cluster.store)

    with Server(answer) as store:
        agent = cluster.add_agent("rack", store=store.url, max_storage_rate=CAP)
        sound = cluster.publish("sound", {"w": os.urandom(4 * CAP)})
        refused = [cluster.publish(f"refused{it}", {"w": os.urandom(CAP)}) for it in range(16)]
        loads = [agent.spawn("run", it, "--", "true") for it in refused]
        wait_until(lambda: len({it.path for it in store.log if it.status == 503}) == len(refused))
        assert agent.spawn("run", sound, "--", "true").wait() == 0
        times = [it.at for it in store.log if it.path == "/sound/w"]
        assert times[-1] - times[0] < 10, "it takes 4 s of the cap"
        for load in loads:
            load.kill()


def test_answers_that_break_off_keep_to_the_cap(cluster: Cluster) -> None:
    def answer(exchange: Exchange) -> object:
        status, headers, body = served(exchange, cluster.store)
        if status == 206 and len(store.log) % 2:
            return status, {**headers, "Content-Length": len(body), "Connection": "close"}, body[:-1]
        return status, headers, body

    with Server(answer) as store:
        agent = cluster.add_agent("rack", store=store.url, max_storage_rate=CAP)
        version, began = cluster.publish("m", {"w": os.urandom(3 * CAP)}), time.monotonic()
        assert agent.spawn("run", version, "--", "true").wait() == 0
        assert store.file_bytes() <= CAP * (time.monotonic() - began + 1)


def test_a_nodes_urgent_part_does_not_starve_its_rack_peers(cluster: Cluster) -> None:
    with Server(lambda exchange: served(exchange, cluster.store)) as store:
        busy, peer = (cluster.add_agent("rack", store=store.url, max_storage_rate=CAP) for _ in range(2))
        wait_until(lambda: all(it.command("status").stdout.startswith("2 nodes") for it in (busy, peer)))
        sizes = {"urgent": 8 * CAP, "large": 17 * CAP, "small": CAP // 4}
        version = cluster.publish("m", {name: os.urandom(size) for name, size in sizes.items()})
        loads = [busy.spawn("run", version, f"--only={it}", "--", "true") for it in ("urgent", "large")]
        wait_until(lambda: sum(it.path == "/m/urgent" for it in store.log) > 4)
        assert peer.spawn("run", version, "--only=small", "--", "true").wait() == 0
        assert sum(it.sent_bytes for it in store.log if it.path == "/m/urgent") < sizes["urgent"]
        for load in loads:
            load.kill()


def test_parts_with_missing_files_fail_within_a_minute_under_a_tight_cap(cluster: Cluster) -> None:
    chunk, missing = 2 << 20, [f"z{it}" for it in range(5)]
    with Server(lambda exchange: served(exchange, cluster.store)) as store:
        agents = [cluster.add_agent("rack", store=store.url, max_storage_rate=chunk // 4) for _ in range(2)]
        wait_until(lambda: all(it.command("status").stdout.startswith("2 nodes") for it in agents))
        folder = cluster.store / "m"
        folder.mkdir()
        for name, chunks in {"sound": 20, **dict.fromkeys(missing, 1)}.items():
            (folder / name).write_bytes(os.urandom(chunks * chunk))
        flags = ["--store", cluster.store, "--name=m", f"--chunk-size={chunk}"]
        version = cluster.command("publish", folder, *flags).stdout.split()[-1]
        for name in missing:
            (folder / name).unlink()
        agents[0].spawn("run", version, "--only=sound", "--", "true")
        wait_until(lambda: any(it.path == "/m/sound" for it in store.log))
        loads = [
            agents[0].spawn("run", version, f"--only={it}", "--timeout=60", "--", "true") for it in missing
        ]
        codes = [it.wait() for it in loads]
    assert 0 not in codes
    with known_bug("P407", "are still waiting"):
        assert set(codes) == {65}, f"some are still waiting: {codes}"
